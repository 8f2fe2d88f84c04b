/* The kernels of residues.py. */
#pragma once

#include "blocks.h"

#define GROUP_BLOCKS 64
#define RESIDUE_BLOCK_BYTES (BLOCK_SIZE + 2)
/* The largest distance that `decode_residues` reports. It marks a group with a failed block. */
#define FAILED_DISTANCE 255

INLINE ptrdiff_t count_groups(ptrdiff_t size) {
    return (count_blocks(size) + GROUP_BLOCKS - 1) / GROUP_BLOCKS;
}

INLINE ptrdiff_t count_residue_bytes(ptrdiff_t size) {
    return count_groups(size) + count_blocks(size) * RESIDUE_BLOCK_BYTES;
}

/* The low 32 bits of a cell index are enough, and give twice the lanes for each instruction. */
INLINE uint16_t hash_cells(const uint32_t *cells, const uint32_t *multipliers) {
    uint32_t sum = 0;
    FOR_EACH_LANE(i) sum += cells[i] * multipliers[i];
    return (sum * 0x9E3779B1u) >> 16;
}

KERNEL void encode_residues(uint8_t *output, Vector model, const uint8_t *requested_exponents) {
    ptrdiff_t block_count = count_blocks(model.size), group_count = count_groups(model.size);
    int precision_bits = model.item_bytes == sizeof(float) ? 26 : 48;
    uint32_t multipliers[BLOCK_SIZE];
    FOR_EACH_LANE(i) multipliers[i] = get_lane_multiplier(i);
    for (ptrdiff_t group = 0; group < group_count; group++) {
        ptrdiff_t first = group * GROUP_BLOCKS, end = MIN(first + GROUP_BLOCKS, block_count);
        int exponent = requested_exponents[group] - EXPONENT_BIAS;
        for (ptrdiff_t block = first; block < end; block++) {
            double values[BLOCK_SIZE];
            uint32_t cells[BLOCK_SIZE];
            load_block(values, model, block);
            int finest_exponent = get_exponent(find_magnitude(values)) - precision_bits;
            if (finest_exponent > exponent && exponent < EXPONENT_BIAS - 1) {
                /* The grid is finer than the values' precision. Start the group again. */
                exponent = MIN(finest_exponent, EXPONENT_BIAS - 1);
                block = first - 1;
                continue;
            }
            double factor = get_power_of_two(-exponent);
            uint8_t *encoded = output + group_count + block * RESIDUE_BLOCK_BYTES;
            FOR_EACH_LANE(i) cells[i] = round_to_integer(values[i] * factor);
            FOR_EACH_LANE(i) encoded[i] = cells[i];
            *(UnalignedInt16 *)(encoded + BLOCK_SIZE) = hash_cells(cells, multipliers);
        }
        output[group] = exponent + EXPONENT_BIAS;
    }
}

/* Store the decoded model, and for each group the largest distance from `own`, in cells. */
KERNEL void decode_residues(Vector output, uint8_t *distances, const uint8_t *input, Vector own) {
    ptrdiff_t group_count = count_groups(own.size);
    uint32_t multipliers[BLOCK_SIZE];
    FOR_EACH_LANE(i) multipliers[i] = get_lane_multiplier(i);
    memset(distances, 0, group_count);
    for (ptrdiff_t block = 0; block < count_blocks(own.size); block++) {
        ptrdiff_t group = block / GROUP_BLOCKS;
        const uint8_t *encoded = input + group_count + block * RESIDUE_BLOCK_BYTES;
        int exponent = input[group] - EXPONENT_BIAS;
        double step = get_power_of_two(exponent), factor = get_power_of_two(-exponent);
        double values[BLOCK_SIZE], shifted[BLOCK_SIZE];
        uint32_t cells[BLOCK_SIZE];
        int32_t offsets[BLOCK_SIZE], distance = 0;
        load_block(values, own, block);
        FOR_EACH_LANE(i) shifted[i] = values[i] * factor + 0x1.8p52;
        FOR_EACH_LANE(i) cells[i] = get_bits(shifted[i]);
        FOR_EACH_LANE(i) offsets[i] = (int8_t)(encoded[i] - cells[i]);
        FOR_EACH_LANE(i) cells[i] += offsets[i];
        FOR_EACH_LANE(i) distance = MAX(distance, MAX(offsets[i], -offsets[i]));
        if (hash_cells(cells, multipliers) == (uint16_t)*(UnalignedInt16 *)(encoded + BLOCK_SIZE)) {
            FOR_EACH_LANE(i) {
                double offset = offsets[i], decoded = (shifted[i] - 0x1.8p52 + offset) * step;
                values[i] = offset != 0 ? decoded : values[i];
            }
        } else {
            distance = FAILED_DISTANCE;
        }
        distances[group] = MAX(distances[group], distance);
        store_block(output, block, values);
    }
}
