/* The kernels of vectors.py. */
#pragma once

#include "blocks.h"

/* Find the largest absolute value or any NaN. */
KERNEL void scan_vector(Range blocks, Totals *totals, Vector values) {
    uint32_t float_bits[BLOCK_SIZE] = {0};
    double magnitudes[BLOCK_SIZE];
    int64_t largest = 0;
    FOR_EACH_INDEX(block, blocks) {
        prefetch_block(values, block + DENSE_LOOKAHEAD);
        if (is_skippable(values, block)) {
            const UnalignedUint32 *bits = (void *)get_block(values, block);
            FOR_EACH_LANE(i) float_bits[i] = MAX(float_bits[i], bits[i] & INT32_MAX);
        } else {
            load_block(magnitudes, values, block);
            largest = MAX(largest, get_bits(find_magnitude(magnitudes)));
        }
    }
    load_block(magnitudes, (Vector){(char *)float_bits, BLOCK_SIZE, sizeof(float)}, 0);
    totals->magnitude_bits = MAX(largest, get_bits(find_magnitude(magnitudes)));
}
