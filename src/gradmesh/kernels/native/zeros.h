/* The kernels of zeros.py. A line is 8 words of 8 bytes, and has one byte in the bitmap. */
#pragma once

#include "blocks.h"

#define LINE_WORDS 8
#define LINE_BYTES 64

INLINE bool is_zero(const void *data, ptrdiff_t byte_count) {
    uint32_t bits = 0;
    _Pragma("GCC unroll 8") for (ptrdiff_t i = 0; i < byte_count / 4; i++) {
        bits |= ((const UnalignedUint32 *)data)[i];
    }
    return !bits;
}

/* Set the bitmap, and count the nonzero words. */
KERNEL void mark_words(Range lines, Totals *totals, Vector bitmap, const UnalignedInt64 *words) {
    ptrdiff_t count = 0;
    words += lines.first * LINE_WORDS;
    FOR_EACH_INDEX(line, lines) {
        unsigned mask = 0;
        prefetch_ahead(words, LINE_BYTES);
        /* Most lines of sparse data are zero, and that test vectorizes. */
        if (!is_zero(words, LINE_BYTES)) {
            for (int i = 0; i < LINE_WORDS; i++) mask |= (unsigned)(words[i] != 0) << i;
        }
        bitmap.data[line] = mask;
        count += __builtin_popcount(mask);
        words += LINE_WORDS;
    }
    totals->count = count;
}

/* Return the number of nonzero words in the first `line_count` lines. */
KERNEL ptrdiff_t count_marks(Vector bitmap, ptrdiff_t line_count) {
    ptrdiff_t count = 0, line = 0;
    for (; line + 8 <= line_count; line += 8) {
        count += __builtin_popcountll(*(UnalignedInt64 *)(bitmap.data + line));
    }
    for (; line < line_count; line++) count += __builtin_popcount((uint8_t)bitmap.data[line]);
    return count;
}

KERNEL void gather_words(
    Range lines, UnalignedInt64 *packed, const UnalignedInt64 *words, Vector bitmap
) {
    packed += count_marks(bitmap, lines.first);
    FOR_EACH_INDEX(line, lines) {
        prefetch_ahead(words + line * LINE_WORDS, LINE_BYTES);
        for (unsigned mask = (uint8_t)bitmap.data[line]; mask; mask &= mask - 1) {
            *packed++ = words[line * LINE_WORDS + __builtin_ctz(mask)];
        }
    }
}

KERNEL void scatter_words(
    Range lines, UnalignedInt64 *words, const UnalignedInt64 *packed, Vector bitmap
) {
    packed += count_marks(bitmap, lines.first);
    FOR_EACH_INDEX(line, lines) {
        memset(words + line * LINE_WORDS, 0, LINE_BYTES);
        for (unsigned mask = (uint8_t)bitmap.data[line]; mask; mask &= mask - 1) {
            words[line * LINE_WORDS + __builtin_ctz(mask)] = *packed++;
        }
    }
}
