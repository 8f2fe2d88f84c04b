/* The kernels of shares.py and sketches.py. Integer arithmetic wraps modulo 2**64. */
#pragma once

#include "blocks.h"

#define FIXED_POINT_BITS 36
#define MAX_SHARE_BITS 56
#define MAX_SHARE_VALUE 0x1p18

/* Each value `v` of an encoded share stands for `factor * v`. */
typedef struct {
    const uint8_t *data;
    ptrdiff_t block_count;
    int64_t factor;
} Share;

INLINE ptrdiff_t count_share_bytes(ptrdiff_t block_count, int mantissa_bits) {
    return 1 + block_count * (1 + BLOCK_SIZE * mantissa_bits / 8);
}

INLINE bool is_zero_share_block(Share share, ptrdiff_t block) {
    const uint8_t *mantissas = share.data + 1 + share.block_count;
    prefetch_ahead(mantissas + block * BLOCK_SIZE * share.data[0] / 8, BLOCK_SIZE);
    if (share.data[1 + block]) return false;
    if (share.data[0] == 4) return is_zero(mantissas + block * BLOCK_SIZE / 2, BLOCK_SIZE / 2);
    return share.data[0] == 8 && is_zero(mantissas + block * BLOCK_SIZE, BLOCK_SIZE);
}

INLINE bool is_zero_fixed_block(Vector fixed, ptrdiff_t block) {
    return is_zero(get_block(fixed, block), BLOCK_SIZE * sizeof(int64_t));
}

/* Return whether the block's values are within MAX_SHARE_BITS. */
INLINE bool decode_block(uint64_t *restrict values, Share share, ptrdiff_t block) {
    int mantissa_bits = share.data[0], exponent = share.data[1 + block];
    const void *data = share.data + 1 + share.block_count + block * BLOCK_SIZE * mantissa_bits / 8;
    int shift = exponent % 64, magnitude_bits = mantissa_bits - 1;
    if (mantissa_bits <= 8) {
        int8_t mantissas[BLOCK_SIZE];
        load_small_integers(mantissas, data, mantissa_bits);
        FOR_EACH_LANE(i) values[i] = (uint64_t)mantissas[i] << shift;
    } else if (mantissa_bits == 16) {
        FOR_EACH_LANE(i) values[i] = (uint64_t)((const UnalignedInt16 *)data)[i] << shift;
    } else {
        uint64_t used_bits = 0;
        FOR_EACH_LANE(i) {
            int64_t mantissa = ((const UnalignedInt64 *)data)[i];
            used_bits |= mantissa < 0 ? -(uint64_t)mantissa : (uint64_t)mantissa;
            values[i] = (uint64_t)mantissa << shift;
        }
        magnitude_bits = used_bits ? 64 - __builtin_clzll(used_bits) : 0;
    }
    if (share.factor != 1) {
        FOR_EACH_LANE(i) values[i] *= share.factor;
    }
    return magnitude_bits + exponent <= MAX_SHARE_BITS;
}

/* Encode `scale * (values + balance)`, except for the width byte. `balance` is optional. */
KERNEL void encode_share(
    Range blocks, uint8_t *share, Vector values, Vector balance, double scale, int bits,
    double dither
) {
    ptrdiff_t block_count = count_blocks(values.size);
    double unit = get_power_of_two(-FIXED_POINT_BITS);
    double exponent_scale = get_power_of_two(FIXED_POINT_BITS) / (get_power_of_two(bits - 1) - 1);
    FOR_EACH_INDEX(block, blocks) {
        double sums[BLOCK_SIZE];
        void *data = share + 1 + block_count + block * BLOCK_SIZE * bits / 8;
        prefetch_ahead(data, BLOCK_SIZE);
        prefetch_block(values, block + DENSE_LOOKAHEAD);
        prefetch_block(balance, block + DENSE_LOOKAHEAD);
        bool is_zero_input =
            is_zero_block(values, block) && (!balance.data || is_zero_fixed_block(balance, block));
        if (bits <= 8 && is_zero_input) {
            share[1 + block] = 0;
            store_small_integers(data, (uint8_t[BLOCK_SIZE]){0}, bits);
            continue;
        }
        load_block(sums, values, block);
        if (balance.data) {
            const UnalignedInt64 *fixed = get_fixed_block(balance, block);
            FOR_EACH_LANE(i) sums[i] += (double)fixed[i] * unit;
        }
        FOR_EACH_LANE(i) sums[i] *= scale;
        double magnitude = find_magnitude(sums);
        if (!(magnitude <= MAX_SHARE_VALUE)) {
            FOR_EACH_LANE(i) sums[i] = MAX(MIN(sums[i], MAX_SHARE_VALUE), -MAX_SHARE_VALUE);
            magnitude = MAX_SHARE_VALUE;
        }
        int exponent = MAX(get_exponent(magnitude * exponent_scale), 0);
        double factor = get_power_of_two(FIXED_POINT_BITS - exponent);
        share[1 + block] = exponent;
        FOR_EACH_LANE(i) sums[i] = sums[i] * factor + dither;
        if (bits <= 8) {
            uint8_t mantissas[BLOCK_SIZE];
            FOR_EACH_LANE(i) mantissas[i] = round_to_integer(sums[i]);
            store_small_integers(data, mantissas, bits);
        } else if (bits == 16) {
            FOR_EACH_LANE(i) ((UnalignedInt16 *)data)[i] = round_to_integer(sums[i]);
        } else {
            FOR_EACH_LANE(i) ((UnalignedInt64 *)data)[i] = llrint(sums[i]);
        }
    }
}

/* Find a bound on the balance: its bit length is that of the largest `v` or `~v`. */
KERNEL void add_share(Range blocks, Totals *totals, Vector balance, Share share) {
    uint64_t used_bits[BLOCK_SIZE] = {0};
    FOR_EACH_INDEX(block, blocks) {
        uint64_t values[BLOCK_SIZE];
        prefetch_block(balance, block + DENSE_LOOKAHEAD);
        if (is_zero_share_block(share, block) && is_zero_fixed_block(balance, block)) continue;
        UnalignedInt64 *fixed = get_fixed_block(balance, block);
        decode_block(values, share, block);
        FOR_EACH_LANE(i) {
            int64_t sum = (int64_t)(values[i] + fixed[i]);
            fixed[i] = sum;
            used_bits[i] |= sum ^ (sum >> 63);
        }
    }
    FOR_EACH_LANE(i) totals->used_bits |= used_bits[i];
}

/* Add `numerator / denominator` of each value, rounded toward zero. The checksum is that of the
 * rounding errors times `denominator`. Only their low 32 bits count, so it hides no larger error. */
KERNEL void add_scaled_share(
    Range blocks, Totals *totals, Vector balance, Share share, uint64_t numerator,
    uint64_t denominator
) {
    uint64_t used_bits[BLOCK_SIZE] = {0}, weighted_sums[BLOCK_SIZE] = {0};
    double factor = (double)numerator / (double)denominator;
    FOR_EACH_INDEX(block, blocks) {
        uint64_t values[BLOCK_SIZE], multiplier = get_block_multiplier(block);
        UnalignedInt64 *fixed = get_fixed_block(balance, block);
        prefetch_block(balance, block + DENSE_LOOKAHEAD);
        decode_block(values, share, block);
        FOR_EACH_LANE(i) {
            uint64_t scaled = (int64_t)((double)(int64_t)values[i] * factor);
            int64_t sum = (int64_t)(scaled + fixed[i]);
            fixed[i] = sum;
            used_bits[i] |= sum ^ (sum >> 63);
            weighted_sums[i] += multiplier * (int32_t)(numerator * values[i] - denominator * scaled);
        }
    }
    FOR_EACH_LANE(i) totals->used_bits |= used_bits[i];
    FOR_EACH_LANE(i) totals->checksum += get_lane_multiplier(i) * weighted_sums[i];
}

/* Sketch `share`, or `fixed` if `share.data` is NULL. Count the blocks that are out of range. */
KERNEL void compute_sketch(Range blocks, Totals *totals, Share share, Vector fixed) {
    uint64_t weighted_sums[BLOCK_SIZE] = {0}, signed_sums[BLOCK_SIZE] = {0};
    FOR_EACH_INDEX(block, blocks) {
        uint64_t values[BLOCK_SIZE];
        prefetch_block(fixed, block + DENSE_LOOKAHEAD);
        if (share.data ? is_zero_share_block(share, block) : is_zero_fixed_block(fixed, block)) {
            continue;
        }
        if (share.data) {
            totals->count += !decode_block(values, share, block);
        } else {
            memcpy(values, get_fixed_block(fixed, block), sizeof values);
        }
        uint64_t multiplier = get_block_multiplier(block), mask = get_block_sign(block) >> 1;
        FOR_EACH_LANE(i) weighted_sums[i] += multiplier * values[i];
        FOR_EACH_LANE(i) signed_sums[i] += (values[i] ^ mask) - mask;
    }
    FOR_EACH_LANE(i) totals->checksum += get_lane_multiplier(i) * weighted_sums[i];
    FOR_EACH_LANE(i) totals->fixed_sums[i] += get_lane_sign(i) * signed_sums[i];
}
