/* The kernels of zeros.py. A line is 8 words of 8 bytes, and has one byte in the bitmap. */
#pragma once

#include "blocks.h"

#define LINE_WORDS 8
#define LINE_BYTES 64

/* Return the number of nonzero words. Stop early once it exceeds `max_count`. */
KERNEL ptrdiff_t mark_words(Vector bitmap, const UnalignedInt64 *words, ptrdiff_t max_count) {
    ptrdiff_t count = 0;
    for (ptrdiff_t line = 0; line < bitmap.size && count <= max_count; line++) {
        unsigned mask = 0;
        prefetch_ahead(words, LINE_BYTES);
        for (int i = 0; i < LINE_WORDS; i++) mask |= (unsigned)(*words++ != 0) << i;
        bitmap.data[line] = mask;
        count += __builtin_popcount(mask);
    }
    return count;
}

KERNEL ptrdiff_t count_marks(Vector bitmap) {
    ptrdiff_t count = 0;
    for (ptrdiff_t line = 0; line < bitmap.size; line++) {
        count += __builtin_popcount((uint8_t)bitmap.data[line]);
    }
    return count;
}

KERNEL void gather_words(UnalignedInt64 *packed, const UnalignedInt64 *words, Vector bitmap) {
    for (ptrdiff_t line = 0; line < bitmap.size; line++, words += LINE_WORDS) {
        prefetch_ahead(words, LINE_BYTES);
        for (unsigned mask = (uint8_t)bitmap.data[line]; mask; mask &= mask - 1) {
            *packed++ = words[__builtin_ctz(mask)];
        }
    }
}

KERNEL void scatter_words(UnalignedInt64 *words, const UnalignedInt64 *packed, Vector bitmap) {
    for (ptrdiff_t line = 0; line < bitmap.size; line++, words += LINE_WORDS) {
        memset(words, 0, LINE_BYTES);
        for (unsigned mask = (uint8_t)bitmap.data[line]; mask; mask &= mask - 1) {
            words[__builtin_ctz(mask)] = *packed++;
        }
    }
}

/* Set the flag of each row of `values` that has a nonzero bit. */
KERNEL void mark_rows(Vector flags, Vector values) {
    ptrdiff_t row_bytes = values.size / flags.size * values.item_bytes;
    for (ptrdiff_t row = 0; row < flags.size; row++) {
        flags.data[row] |= !is_zero(values.data + row * row_bytes, row_bytes);
    }
}
