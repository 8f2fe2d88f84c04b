/* The kernels of zeros.py. A line is 8 words of 8 bytes, and has one byte in the bitmap. */
#pragma once

#include "blocks.h"

#define LINE_WORDS 8
#define LINE_BYTES 64
#define PREFETCH_ROWS 32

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
        const char *data = values.data + row * row_bytes;
        /* A constant length unrolls the test for the usual widths. */
        flags.data[row] |= !(row_bytes == 64    ? is_zero(data, 64)
                             : row_bytes == 128 ? is_zero(data, 128)
                             : row_bytes == 256 ? is_zero(data, 256)
                                                : is_zero(data, row_bytes));
    }
}

/* Copy between the rows `indexes` of `table` and consecutive `rows`. */
KERNEL void copy_rows(char *table, Vector rows, Vector indexes, bool is_scatter) {
    const UnalignedInt64 *index = (void *)indexes.data;
    ptrdiff_t row_bytes = rows.size / indexes.size * rows.item_bytes;
    for (ptrdiff_t i = 0; i < indexes.size; i++) {
        char *selected = table + index[i] * row_bytes, *row = rows.data + i * row_bytes;
        const char *later = table + index[MIN(i + PREFETCH_ROWS, indexes.size - 1)] * row_bytes;
        for (int j = 0; j < MIN(row_bytes, 256); j += LINE_BYTES) __builtin_prefetch(later + j);
        memmove(is_scatter ? selected : row, is_scatter ? row : selected, row_bytes);
    }
}
