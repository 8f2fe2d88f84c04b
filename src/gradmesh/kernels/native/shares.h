/* The kernels of shares.py and sketches.py. Integer arithmetic wraps modulo 2**64. */
#pragma once

#include "groups.h"

#define FIXED_POINT_BITS 36
#define MAX_SHARE_BITS 56
#define MAX_SHARE_VALUE 0x1p18
/* This many values of a push and of the model fit in the first-level cache. */
#define ROW_BUFFER_SIZE 2048

/* Values beyond the width, in its last group, are zero. */
#define FOR_BLOCK_GROUPS(i) _Pragma("GCC unroll 4") for (int i = 0; i < count_groups(width); i++)
/* The compiler keeps a block in registers only if it knows the width. */
#define CALL_WITH_WIDTH(width, function, ...)                \
    switch (width) {                                         \
    case BLOCK_SIZE: function(__VA_ARGS__, BLOCK_SIZE); break; \
    case 32: function(__VA_ARGS__, 32); break;               \
    case 16: function(__VA_ARGS__, 16); break;               \
    case 1: function(__VA_ARGS__, 1); break;                 \
    default: function(__VA_ARGS__, width);                   \
    }
#define CALL_WITH_BITS(bits, function, ...)        \
    switch (bits) {                                \
    case 4: function(__VA_ARGS__, 4); break;       \
    case 8: function(__VA_ARGS__, 8); break;       \
    case 16: function(__VA_ARGS__, 16); break;     \
    case 32: function(__VA_ARGS__, 32); break;     \
    default: function(__VA_ARGS__, 64);            \
    }

/* Each value `v` stands for `v << shift`. Without `indexes`, a block's index is its ordinal.
 * Checksums and rounding offsets follow from the index plus `first_index`. */
typedef struct {
    uint8_t *data;
    ptrdiff_t block_count;
    const UnalignedInt64 *indexes;
    int width, bits, shift;
    int64_t first_index;
} Share;

/* Each value has its own rounding offset, and `dither` rotates all of them. */
typedef struct {
    ShortIntegers lanes[MAX_GROUP_COUNT];
    double unit;
} Offsets;

INLINE ptrdiff_t count_share_bytes(ptrdiff_t block_count, int mantissa_bits, int width) {
    return 1 + block_count * (1 + width * mantissa_bits / 8);
}

INLINE int64_t get_index(Share share, ptrdiff_t block) {
    return share.first_index + (share.indexes ? share.indexes[block] : block);
}

INLINE uint8_t *get_mantissas(Share share, ptrdiff_t block, int width) {
    return share.data + 1 + share.block_count + block * (width * share.bits / 8);
}

INLINE void load_mantissas(Integers *values, const uint8_t *data, int width, int shift, int bits) {
    uint8_t padded[BLOCK_SIZE * sizeof(int64_t)];
    if (width % GROUP_SIZE) {
        memset(padded + width * bits / 8, 0, sizeof(Integers));
        data = memcpy(padded, data, width * bits / 8);
    }
    FOR_BLOCK_GROUPS(i) values[i] = load_integers(data, i, bits) << shift;
}

INLINE void store_mantissas(uint8_t *data, const Integers *values, int width, int bits) {
    uint8_t padded[BLOCK_SIZE * sizeof(int64_t)];
    store_integers(width % GROUP_SIZE ? padded : data, values, count_groups(width), bits);
    if (width % GROUP_SIZE) memcpy(data, padded, width * bits / 8);
}

/* `share.shift` is not applied. */
INLINE void decode_block(Integers *values, Share share, ptrdiff_t block, int width) {
    const uint8_t *data = get_mantissas(share, block, width);
    CALL_WITH_BITS(share.bits, load_mantissas, values, data, width, share.data[1 + block] % 64);
}

/* Return whether the block's values are within MAX_SHARE_BITS. */
INLINE bool is_block_valid(Share share, ptrdiff_t block, int width) {
    int magnitude_bits = share.bits - 1;
    if (share.bits == 64) {
        const UnalignedInt64 *mantissas = (void *)get_mantissas(share, block, width);
        uint64_t used_bits = 0;
        _Pragma("GCC unroll 8") for (int i = 0; i < width; i++) {
            used_bits |= mantissas[i] < 0 ? -(uint64_t)mantissas[i] : (uint64_t)mantissas[i];
        }
        magnitude_bits = used_bits ? 64 - __builtin_clzll(used_bits) : 0;
    }
    return magnitude_bits + share.data[1 + block] <= MAX_SHARE_BITS;
}

INLINE Offsets create_offsets(Share share, double dither) {
    /* From 32 bits on, an offset could change an integer, and rounding is negligible. */
    Offsets offsets = {.unit = dither && share.bits < 32 ? 0x1p-32 : 0};
    FOR_EACH_LANE(i) {
        uint32_t offset = generate_integer(5, i) + (int64_t)(dither * 0x1p32);
        offsets.lanes[i / GROUP_SIZE][i % GROUP_SIZE] = offset;
    }
    return offsets;
}

/* Store the exponent for `values`, which are in gradient units, after clipping them. Return the
 * bits of their largest magnitude before that. */
INLINE int64_t encode_exponent(Share share, ptrdiff_t block, Doubles *values, int width) {
    Integers magnitudes = {0};
    FOR_BLOCK_GROUPS(i) magnitudes = select_larger(magnitudes, (Integers)values[i] & INT64_MAX);
    int64_t magnitude_bits = find_largest(magnitudes);
    double magnitude = from_bits(magnitude_bits);
    if (!(magnitude <= MAX_SHARE_VALUE)) {
        FOR_BLOCK_GROUPS(i) FOR_EACH_MEMBER(j) {
            values[i][j] = MAX(MIN(values[i][j], MAX_SHARE_VALUE), -MAX_SHARE_VALUE);
        }
        magnitude = MAX_SHARE_VALUE;
    }
    /* The smallest exponent that fits, so that encoding a decoded block changes no value. */
    double max_value = (get_power_of_two(share.bits - 1) - 1) * get_power_of_two(-FIXED_POINT_BITS);
    int64_t excess_bits = get_bits(magnitude) - get_bits(max_value);
    share.data[1 + block] = MAX((excess_bits + (1ll << 52) - 1) >> 52, 0);
    return magnitude_bits;
}

/* Call it after `encode_exponent`. */
INLINE void encode_mantissas(
    Integers *mantissas, Share share, ptrdiff_t block, const Doubles *values, const Offsets *offsets,
    int width
) {
    double factor = get_power_of_two(FIXED_POINT_BITS - share.data[1 + block]);
    uint32_t rotation = (uint32_t)get_index(share, block) * 0x9E3779B9u;
    if (share.bits == 64) {
        FOR_BLOCK_GROUPS(i) mantissas[i] = round_large_values(values[i] * factor);
    } else {
        FOR_BLOCK_GROUPS(i) {
            SignedShortIntegers lanes = (SignedShortIntegers)((offsets->lanes[i] + rotation) | 1);
            Doubles offset = (Doubles)LIST_MEMBERS(lanes) * offsets->unit;
            mantissas[i] = round_to_integers(values[i] * factor + offset);
        }
    }
    CALL_WITH_BITS(share.bits, store_mantissas, get_mantissas(share, block, width), mantissas, width);
}

INLINE void encode_blocks(
    Range blocks, Share share, Vector source, double scale, double dither, int width
) {
    Offsets offsets = create_offsets(share, dither);
    FOR_EACH_INDEX(block, blocks) {
        Doubles values[MAX_GROUP_COUNT], padded[MAX_GROUP_COUNT];
        Integers mantissas[MAX_GROUP_COUNT];
        const void *data = source.data + block * width * source.item_bytes;
        ptrdiff_t count = MIN(source.size - block * width, width);
        prefetch_ahead(data, width * source.item_bytes);
        if (count < count_groups(width) * GROUP_SIZE) {
            FOR_BLOCK_GROUPS(i) padded[i] = (Doubles){0};
            data = memcpy(padded, data, count * source.item_bytes);
        }
        if (source.item_bytes == sizeof(float)) {
            const UnalignedFloat *floats = data;
            FOR_BLOCK_GROUPS(i) values[i] = (Doubles)LIST_MEMBERS(floats + i * GROUP_SIZE) * scale;
        } else {
            FOR_BLOCK_GROUPS(i) values[i] = ((const Doubles *)data)[i] * scale;
        }
        encode_exponent(share, block, values, width);
        encode_mantissas(mantissas, share, block, values, &offsets, width);
    }
}

KERNEL void encode_share(Range blocks, Share share, Vector source, double scale, double dither) {
    CALL_WITH_WIDTH(share.width, encode_blocks, blocks, share, source, scale, dither);
}

INLINE void decode_blocks(Range blocks, Vector target, Share share, double scale, int width) {
    FOR_EACH_INDEX(block, blocks) {
        Integers values[MAX_GROUP_COUNT];
        Doubles padded[MAX_GROUP_COUNT];
        ptrdiff_t offset = (block - blocks.first) * width, count = MIN(target.size - offset, width);
        void *destination = target.data + offset * target.item_bytes;
        void *data = count < count_groups(width) * GROUP_SIZE ? padded : destination;
        decode_block(values, share, block, width);
        if (target.item_bytes == sizeof(float)) {
            FOR_BLOCK_GROUPS(i) {
                Doubles scaled = convert_to_doubles(values[i]) * scale;
                ((Floats *)data)[i] = __builtin_convertvector(scaled, Floats);
            }
        } else {
            FOR_BLOCK_GROUPS(i) ((Doubles *)data)[i] = convert_to_doubles(values[i]) * scale;
        }
        if (data != destination) memcpy(destination, padded, count * target.item_bytes);
    }
}

/* `target` begins with the first of `blocks`. */
KERNEL void decode_values(Range blocks, Vector target, Share share, double scale) {
    CALL_WITH_WIDTH(share.width, decode_blocks, blocks, target, share, scale);
}

INLINE ptrdiff_t count_buffered_rows(ptrdiff_t width) { return MAX(1, ROW_BUFFER_SIZE / width); }

/* A row has `width` values, in whole blocks. */
INLINE void decode_rows(float *target, Range rows, ptrdiff_t width, Share share, double scale) {
    Range blocks = {rows.first * (width / share.width), rows.end * (width / share.width)};
    Vector values = {(char *)target, (rows.end - rows.first) * width, sizeof(float)};
    decode_values(blocks, values, share, scale);
}

/* `sums` has the products of each lane's values with the multipliers of their blocks. */
INLINE uint64_t merge_lane_checksums(const Integers *sums) {
    uint64_t checksum = 0;
    FOR_EACH_LANE(i) checksum += get_lane_multiplier(i) * sums[i / GROUP_SIZE][i % GROUP_SIZE];
    return checksum;
}

INLINE void sketch_blocks(Range blocks, Totals *totals, Share share, int width) {
    Integers weighted_sums[MAX_GROUP_COUNT] = {{0}}, signed_sums[MAX_GROUP_COUNT] = {{0}};
    ptrdiff_t invalid_count = 0;
    FOR_EACH_INDEX(block, blocks) {
        Integers values[MAX_GROUP_COUNT];
        int64_t index = get_index(share, block);
        invalid_count += !is_block_valid(share, block, width);
        decode_block(values, share, block, width);
        uint64_t multiplier = get_block_multiplier(index), mask = get_block_sign(index) >> 1;
        FOR_BLOCK_GROUPS(i) {
            weighted_sums[i] += multiplier * values[i];
            signed_sums[i] += (values[i] ^ mask) - mask;
        }
    }
    totals->count += invalid_count;
    totals->checksum += merge_lane_checksums(weighted_sums);
    FOR_EACH_LANE(i) {
        totals->fixed_sums[i] += get_lane_sign(i) * signed_sums[i / GROUP_SIZE][i % GROUP_SIZE];
    }
}

/* Also count the blocks that are out of range. */
KERNEL void sketch_share(Range blocks, Totals *totals, Share share) {
    CALL_WITH_WIDTH(share.width, sketch_blocks, blocks, totals, share);
}
