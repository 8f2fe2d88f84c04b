/* The kernels of deltas.py. */
#pragma once

#include "blocks.h"

INLINE ptrdiff_t count_delta_bytes(ptrdiff_t size) { return count_blocks(size) * (1 + BLOCK_SIZE); }

INLINE void add_delta_block(double *restrict values, const uint8_t *restrict encoded) {
    double step = get_power_of_two(encoded[0] - EXPONENT_BIAS);
    /* Subtraction preserves a negative zero. */
    FOR_EACH_LANE(i) values[i] -= step * (double)-(int32_t)(int8_t)encoded[1 + i];
}

/* Encode `target - base`, and store in `output` what `apply_delta` will compute from it. */
KERNEL void encode_delta(uint8_t *delta, Vector output, Vector target, Vector base) {
    for (ptrdiff_t block = 0; block < count_blocks(output.size); block++) {
        double differences[BLOCK_SIZE], values[BLOCK_SIZE];
        uint8_t *encoded = delta + block * (1 + BLOCK_SIZE);
        load_block(differences, target, block);
        load_block(values, base, block);
        FOR_EACH_LANE(i) differences[i] -= values[i];
        int exponent = get_exponent(find_magnitude(differences) * (1.0 / INT8_MAX));
        exponent = MIN(MAX(exponent, -EXPONENT_BIAS), EXPONENT_BIAS - 1);
        double factor = get_power_of_two(-exponent);
        encoded[0] = exponent + EXPONENT_BIAS;
        FOR_EACH_LANE(i) encoded[1 + i] = round_to_integer(differences[i] * factor);
        add_delta_block(values, encoded);
        store_block(output, block, values);
    }
}

KERNEL void apply_delta(Vector values, const uint8_t *delta) {
    for (ptrdiff_t block = 0; block < count_blocks(values.size); block++) {
        double sums[BLOCK_SIZE];
        load_block(sums, values, block);
        add_delta_block(sums, delta + block * (1 + BLOCK_SIZE));
        store_block(values, block, sums);
    }
}
