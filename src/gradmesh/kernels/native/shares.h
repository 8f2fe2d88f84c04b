/* The kernels of shares.py and sketches.py. Integer arithmetic wraps modulo 2**64. */
#pragma once

#include "blocks.h"

#define FIXED_POINT_BITS 36
#define MAX_SHARE_BITS 56
#define MAX_SHARE_VALUE 0x1p18

#define FOR_EACH_VALUE(i) _Pragma("GCC unroll 8") for (int i = 0; i < width; i++)
/* The compiler keeps a block in registers only if it knows the width. */
#define CALL_WITH_WIDTH(width, function, ...)                \
    switch (width) {                                         \
    case BLOCK_SIZE: function(__VA_ARGS__, BLOCK_SIZE); break; \
    case 32: function(__VA_ARGS__, 32); break;               \
    case 16: function(__VA_ARGS__, 16); break;               \
    default: function(__VA_ARGS__, width);                   \
    }

/* Each value `v` stands for `v << shift`. Without `indexes`, a block's index is its ordinal. */
typedef struct {
    uint8_t *data;
    ptrdiff_t block_count;
    const UnalignedInt64 *indexes;
    int width;
    int shift;
} Share;

/* One input of a sum, which is multiplied by `numerator / denominator`. */
typedef struct {
    Share share;
    uint64_t numerator;
} Term;

typedef struct {
    Share output;
    const Term *terms;
    ptrdiff_t term_count;
    uint64_t denominator;
    double dither;
} Sum;

/* Each value has its own rounding offset, and `dither` rotates all of them. */
typedef struct {
    uint32_t lanes[BLOCK_SIZE];
    double unit;
} Offsets;

INLINE ptrdiff_t count_share_bytes(ptrdiff_t block_count, int mantissa_bits, int width) {
    return 1 + block_count * (1 + width * mantissa_bits / 8);
}

INLINE int64_t get_index(Share share, ptrdiff_t block) {
    return share.indexes ? share.indexes[block] : block;
}

INLINE uint8_t *get_mantissas(Share share, ptrdiff_t block, int width) {
    return share.data + 1 + share.block_count + block * (width * share.data[0] / 8);
}

/* Return whether the block's values are within MAX_SHARE_BITS. `share.shift` is not applied. */
INLINE bool decode_block(uint64_t *restrict values, Share share, ptrdiff_t block, int width) {
    int bits = share.data[0], exponent = share.data[1 + block];
    const uint8_t *data = get_mantissas(share, block, width);
    int shift = exponent % 64, magnitude_bits = bits - 1;
    if (bits == 4) {
        int8_t mantissas[BLOCK_SIZE];
        UnalignedInt16 *pairs = (void *)mantissas;
        for (int i = 0; i < width / 2; i++) pairs[i] = (data[i] | data[i] << 4) & 0x0F0F;
        FOR_EACH_VALUE(i) values[i] = (uint64_t)(int8_t)((mantissas[i] ^ 8) - 8) << shift;
    } else if (bits == 8) {
        FOR_EACH_VALUE(i) values[i] = (uint64_t)((const int8_t *)data)[i] << shift;
    } else if (bits == 16) {
        FOR_EACH_VALUE(i) values[i] = (uint64_t)((const UnalignedInt16 *)data)[i] << shift;
    } else if (bits == 32) {
        FOR_EACH_VALUE(i) values[i] = (uint64_t)((const UnalignedInt32 *)data)[i] << shift;
    } else {
        uint64_t used_bits = 0;
        FOR_EACH_VALUE(i) {
            int64_t mantissa = ((const UnalignedInt64 *)data)[i];
            used_bits |= mantissa < 0 ? -(uint64_t)mantissa : (uint64_t)mantissa;
            values[i] = (uint64_t)mantissa << shift;
        }
        magnitude_bits = used_bits ? 64 - __builtin_clzll(used_bits) : 0;
    }
    return magnitude_bits + exponent <= MAX_SHARE_BITS;
}

INLINE Offsets create_offsets(Share share, double dither) {
    /* From 32 bits on, an offset could change an integer, and rounding is negligible. */
    Offsets offsets = {.unit = dither && share.data[0] < 32 ? 0x1p-32 : 0};
    FOR_EACH_LANE(i) offsets.lanes[i] = generate_integer(5, i) + (int64_t)(dither * 0x1p32);
    return offsets;
}

/* Store `values`, which are in gradient units. Return the bits of their largest magnitude. */
INLINE int64_t encode_block(
    Share share, ptrdiff_t block, double *restrict values, const Offsets *offsets, int width
) {
    int bits = share.data[0];
    int64_t magnitude_bits = 0;
    FOR_EACH_VALUE(i) magnitude_bits = MAX(magnitude_bits, get_bits(values[i]) & INT64_MAX);
    double magnitude = from_bits(magnitude_bits);
    if (!(magnitude <= MAX_SHARE_VALUE)) {
        FOR_EACH_VALUE(i) values[i] = MAX(MIN(values[i], MAX_SHARE_VALUE), -MAX_SHARE_VALUE);
        magnitude = MAX_SHARE_VALUE;
    }
    /* The smallest exponent that fits, so that encoding a decoded block changes no value. */
    double max_value = (get_power_of_two(bits - 1) - 1) * get_power_of_two(-FIXED_POINT_BITS);
    int exponent = MAX(get_exponent(magnitude) - get_exponent(max_value), 0);
    exponent += magnitude > max_value * get_power_of_two(exponent);
    double factor = get_power_of_two(FIXED_POINT_BITS - exponent), unit = offsets->unit;
    uint32_t rotation = (uint32_t)get_index(share, block) * 0x9E3779B9u;
    FOR_EACH_VALUE(i) {
        values[i] = values[i] * factor + (int32_t)((offsets->lanes[i] + rotation) | 1) * unit;
    }
    uint8_t *restrict data = get_mantissas(share, block, width);
    if (bits == 4) {
        uint8_t mantissas[BLOCK_SIZE];
        const UnalignedInt16 *pairs = (const void *)mantissas;
        FOR_EACH_VALUE(i) mantissas[i] = round_to_integer(values[i]);
        for (int i = 0; i < width / 2; i++) data[i] = (pairs[i] & 0xF) | (pairs[i] >> 4 & 0xF0);
    } else if (bits == 8) {
        FOR_EACH_VALUE(i) data[i] = round_to_integer(values[i]);
    } else if (bits == 16) {
        FOR_EACH_VALUE(i) ((UnalignedInt16 *)data)[i] = round_to_integer(values[i]);
    } else if (bits == 32) {
        FOR_EACH_VALUE(i) ((UnalignedInt32 *)data)[i] = round_to_integer(values[i]);
    } else {
        FOR_EACH_VALUE(i) ((UnalignedInt64 *)data)[i] = llrint(values[i]);
    }
    share.data[1 + block] = exponent;
    return magnitude_bits;
}

INLINE void encode_blocks(
    Range blocks, Share share, Vector source, double scale, double dither, int width
) {
    Offsets offsets = create_offsets(share, dither);
    FOR_EACH_INDEX(block, blocks) {
        double values[BLOCK_SIZE], padded[BLOCK_SIZE];
        const void *data = source.data + block * width * source.item_bytes;
        prefetch_ahead(data, width * source.item_bytes);
        if (source.size - block * width < width) {
            memset(padded, 0, sizeof padded);
            data = memcpy(padded, data, (source.size - block * width) * source.item_bytes);
        }
        if (source.item_bytes == sizeof(float)) {
            FOR_EACH_VALUE(i) values[i] = ((const UnalignedFloat *)data)[i] * scale;
        } else {
            FOR_EACH_VALUE(i) values[i] = ((const UnalignedDouble *)data)[i] * scale;
        }
        encode_block(share, block, values, &offsets, width);
    }
}

KERNEL void encode_share(Range blocks, Share share, Vector source, double scale, double dither) {
    CALL_WITH_WIDTH(share.width, encode_blocks, blocks, share, source, scale, dither);
}

INLINE void decode_blocks(Range blocks, Vector target, Share share, double scale, int width) {
    FOR_EACH_INDEX(block, blocks) {
        uint64_t values[BLOCK_SIZE];
        double padded[BLOCK_SIZE];
        ptrdiff_t count = target.size - block * width;
        void *destination = target.data + block * width * target.item_bytes;
        void *data = count < width ? padded : destination;
        decode_block(values, share, block, width);
        if (target.item_bytes == sizeof(float)) {
            FOR_EACH_VALUE(i) ((UnalignedFloat *)data)[i] = (int64_t)values[i] * scale;
        } else {
            FOR_EACH_VALUE(i) ((UnalignedDouble *)data)[i] = (int64_t)values[i] * scale;
        }
        if (count < width) memcpy(destination, padded, count * target.item_bytes);
    }
}

KERNEL void decode_values(Range blocks, Vector target, Share share, double scale) {
    CALL_WITH_WIDTH(share.width, decode_blocks, blocks, target, share, scale);
}

INLINE void sketch_blocks(Range blocks, Totals *totals, Share share, int width) {
    uint64_t weighted_sums[BLOCK_SIZE] = {0}, signed_sums[BLOCK_SIZE] = {0};
    ptrdiff_t invalid_count = 0;
    FOR_EACH_INDEX(block, blocks) {
        uint64_t values[BLOCK_SIZE];
        int64_t index = get_index(share, block);
        invalid_count += !decode_block(values, share, block, width);
        uint64_t multiplier = get_block_multiplier(index), mask = get_block_sign(index) >> 1;
        FOR_EACH_VALUE(i) weighted_sums[i] += multiplier * values[i];
        FOR_EACH_VALUE(i) signed_sums[i] += (values[i] ^ mask) - mask;
    }
    totals->count += invalid_count;
    FOR_EACH_LANE(i) totals->checksum += get_lane_multiplier(i) * weighted_sums[i];
    FOR_EACH_LANE(i) totals->fixed_sums[i] += get_lane_sign(i) * signed_sums[i];
}

/* Also count the blocks that are out of range. */
KERNEL void sketch_share(Range blocks, Totals *totals, Share share) {
    CALL_WITH_WIDTH(share.width, sketch_blocks, blocks, totals, share);
}

/* Return the ordinal of the first block whose index is at least `index`. */
INLINE ptrdiff_t find_block(Share share, int64_t index) {
    ptrdiff_t first = 0, end = share.block_count;
    while (first < end) {
        ptrdiff_t middle = (first + end) / 2;
        if (get_index(share, middle) < index) first = middle + 1;
        else end = middle;
    }
    return first;
}

/* A clipped value is rounded toward zero. `clip_sums` get the errors times the denominator. Only
 * their low 32 bits count, so they hide no larger error. */
INLINE void add_term(
    uint64_t *restrict fixed, uint64_t *restrict clip_sums, const Sum *sum, const Term *term,
    ptrdiff_t block, int width
) {
    uint64_t values[BLOCK_SIZE], numerator = term->numerator, denominator = sum->denominator;
    decode_block(values, term->share, block, width);
    if (term->share.shift) {
        FOR_EACH_VALUE(i) values[i] <<= term->share.shift;
    }
    if (numerator == denominator) {
        FOR_EACH_VALUE(i) fixed[i] += values[i];
        return;
    }
    uint64_t multiplier = get_block_multiplier(get_index(term->share, block));
    double factor = (double)numerator / (double)denominator;
    FOR_EACH_VALUE(i) {
        uint64_t scaled = (int64_t)((double)(int64_t)values[i] * factor);
        fixed[i] += scaled;
        clip_sums[i] += multiplier * (int32_t)(numerator * values[i] - denominator * scaled);
    }
}

INLINE void sum_blocks(Range blocks, Totals *totals, const Sum *sum, int width) {
    Share output = sum->output;
    Offsets offsets = create_offsets(output, sum->dither);
    uint64_t rounding_sums[BLOCK_SIZE] = {0}, clip_sums[BLOCK_SIZE] = {0};
    ptrdiff_t count = sum->term_count, cursors[count], present[count];
    int64_t next_indexes[count], magnitude_bits = 0;
    bool has_shift = false;
    for (ptrdiff_t j = 0; j < count && blocks.first < blocks.end; j++) {
        Share share = sum->terms[j].share;
        cursors[j] = find_block(share, get_index(output, blocks.first));
        next_indexes[j] = cursors[j] < share.block_count ? get_index(share, cursors[j]) : -1;
        has_shift |= share.shift > 0;
    }
    FOR_EACH_INDEX(block, blocks) {
        int64_t index = get_index(output, block);
        ptrdiff_t present_count = 0;
        for (ptrdiff_t j = 0; j < count; j++) {
            present[present_count] = j;
            present_count += next_indexes[j] == index;
        }
        const Term *first = &sum->terms[present_count ? present[0] : 0];
        bool is_copy = present_count == 1 && first->numerator == sum->denominator &&
                       first->share.data[0] == output.data[0] && !has_shift && !output.shift;
        if (is_copy) {
            ptrdiff_t source = cursors[present[0]];
            output.data[1 + block] = first->share.data[1 + source];
            uint8_t *mantissas = get_mantissas(output, block, width);
            const uint8_t *data = get_mantissas(first->share, source, width);
            /* A constant length saves a call. */
            if (output.data[0] == 4) memcpy(mantissas, data, width / 2);
            else memcpy(mantissas, data, width * output.data[0] / 8);
        } else {
            uint64_t fixed[BLOCK_SIZE], decoded[BLOCK_SIZE];
            double values[BLOCK_SIZE], unit = get_power_of_two(-FIXED_POINT_BITS - output.shift);
            FOR_EACH_VALUE(i) fixed[i] = 0;
            for (ptrdiff_t k = 0; k < present_count; k++) {
                const Term *term = &sum->terms[present[k]];
                prefetch_ahead(get_mantissas(term->share, cursors[present[k]], width), width);
                add_term(fixed, clip_sums, sum, term, cursors[present[k]], width);
            }
            FOR_EACH_VALUE(i) values[i] = has_shift ? 0 : (int64_t)fixed[i] * unit;
            /* With a shifted input, `fixed` may have overflowed. */
            for (ptrdiff_t k = 0; k < present_count * has_shift; k++) {
                const Term *term = &sum->terms[present[k]];
                double factor = (double)term->numerator / (double)sum->denominator;
                factor *= unit * get_power_of_two(term->share.shift);
                decode_block(decoded, term->share, cursors[present[k]], width);
                FOR_EACH_VALUE(i) values[i] += (int64_t)decoded[i] * factor;
            }
            int64_t bits = encode_block(output, block, values, &offsets, width);
            uint64_t multiplier = get_block_multiplier(index);
            magnitude_bits = MAX(magnitude_bits, bits);
            decode_block(decoded, output, block, width);
            FOR_EACH_VALUE(i) {
                rounding_sums[i] += multiplier * (fixed[i] - (decoded[i] << output.shift));
            }
        }
        for (ptrdiff_t k = 0; k < present_count; k++) {
            ptrdiff_t j = present[k], cursor = ++cursors[j];
            Share share = sum->terms[j].share;
            next_indexes[j] = cursor < share.block_count ? get_index(share, cursor) : -1;
        }
    }
    totals->magnitude_bits = magnitude_bits;
    FOR_EACH_LANE(i) totals->checksum += get_lane_multiplier(i) * rounding_sums[i];
    FOR_EACH_LANE(i) totals->fixed_sums[0] += get_lane_multiplier(i) * clip_sums[i];
}

/* Read each term once. `totals` get the checksums of the rounding and of the clips' errors. */
KERNEL void sum_shares(Range blocks, Totals *totals, const Sum *sum) {
    CALL_WITH_WIDTH(sum->output.width, sum_blocks, blocks, totals, sum);
}
