/* The kernels of gaps.py. */
#pragma once

#include "blocks.h"

#define LONG_GAP 255

/* Return the number of indexes. `indexes` has room for `size`. */
static ptrdiff_t decode_gaps(UnalignedInt64 *indexes, const uint8_t *gaps, ptrdiff_t size) {
    ptrdiff_t count = 0;
    for (int64_t i = 0, index = -1; i < size; i++) {
        bool is_row = gaps[i] < LONG_GAP;
        indexes[count] = index += gaps[i] + is_row;
        count += is_row;
    }
    return count;
}

/* Return the number of bytes, or -1 if `indexes` do not ascend or `gaps` is too short. */
static ptrdiff_t encode_gaps(Vector gaps, const UnalignedInt64 *indexes, ptrdiff_t count) {
    uint8_t *data = (uint8_t *)gaps.data;
    ptrdiff_t size = 0;
    for (int64_t i = 0, previous = -1; i < count; previous = indexes[i++]) {
        if (indexes[i] <= previous) return -1;
        int64_t gap = indexes[i] - (previous + 1);
        for (; gap >= LONG_GAP && size < gaps.size; gap -= LONG_GAP) data[size++] = LONG_GAP;
        if (size == gaps.size) return -1;
        data[size++] = gap;
    }
    return size;
}
