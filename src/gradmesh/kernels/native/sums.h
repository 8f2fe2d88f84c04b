/* The kernel of `sum_shares`. It adds one term after the other into a chunk of the result. */
#pragma once

#include "shares.h"

/* The sums of this many groups fill half of the first-level cache. */
#define CHUNK_GROUP_COUNT 512
#define PREFETCH_BLOCK_COUNT 256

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

/* The inputs of one block. It is a copy of the last one's bytes if `weight` is 1. */
typedef struct {
    const uint8_t *mantissas;
    int weight, exponent;
} Slot;

/* The blocks with `slot_count` indexes from `first_index` on. It is zero between two of them. */
typedef struct {
    Integers fixed[CHUNK_GROUP_COUNT];
    Doubles values[CHUNK_GROUP_COUNT];
    Integers clip_sums[MAX_GROUP_COUNT], rounding_sums[MAX_GROUP_COUNT];
    Slot slots[CHUNK_GROUP_COUNT];
    uint64_t first_index, slot_count;
    /* With a shifted input, `fixed` may overflow, so `values` get the terms too. */
    bool has_shift;
} Chunk;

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

INLINE double get_output_unit(const Sum *sum) {
    return get_power_of_two(-FIXED_POINT_BITS - sum->output.shift);
}

/* Add the blocks from `cursor` on that are in the chunk, and advance it. A clipped value is rounded
 * toward zero. `clip_sums` get the errors times the denominator. Only their low 32 bits count, so
 * they hide no larger error. */
INLINE void add_term(
    Chunk *restrict chunk, const Sum *sum, Term term, ptrdiff_t *cursor, int width, int bits
) {
    Share share = term.share;
    uint64_t first_index = chunk->first_index, slot_count = chunk->slot_count;
    uint64_t denominator = sum->denominator;
    bool is_clipped = term.numerator != denominator, has_shift = chunk->has_shift;
    int weight = 1 + (is_clipped || has_shift || sum->output.shift || bits != sum->output.bits);
    double factor = (double)term.numerator / (double)denominator;
    ptrdiff_t block = *cursor;
    __builtin_prefetch(share.data + block + PREFETCH_BLOCK_COUNT);
    for (share.bits = bits; block < share.block_count; block++) {
        uint64_t index = get_index(share, block), slot = index - first_index;
        if (slot >= slot_count) break;
        Integers values[MAX_GROUP_COUNT], *fixed = chunk->fixed + slot * count_groups(width);
        const uint8_t *mantissas = get_mantissas(share, block, width);
        prefetch_ahead(mantissas, width * bits / 8);
        if (share.indexes) __builtin_prefetch(share.indexes + block + PREFETCH_BLOCK_COUNT);
        decode_block(values, share, block, width);
        chunk->slots[slot].mantissas = mantissas;
        chunk->slots[slot].exponent = share.data[1 + block];
        chunk->slots[slot].weight += weight;
        if (has_shift) {
            double unit = factor * (get_output_unit(sum) * get_power_of_two(share.shift));
            FOR_BLOCK_GROUPS(i) {
                chunk->values[slot * count_groups(width) + i] += convert_to_doubles(values[i]) * unit;
                values[i] <<= share.shift;
            }
        }
        if (!is_clipped) {
            FOR_BLOCK_GROUPS(i) fixed[i] += values[i];
            continue;
        }
        uint64_t multiplier = get_block_multiplier(index), sign_bit = 1ull << 31;
        FOR_BLOCK_GROUPS(i) {
            Integers scaled = truncate_values(convert_to_doubles(values[i]) * factor);
            Integers errors = multiply_low_halves(values[i], term.numerator);
            errors = (errors - multiply_low_halves(scaled, denominator)) & UINT32_MAX;
            fixed[i] += scaled;
            chunk->clip_sums[i] += multiplier * ((errors ^ sign_bit) - sign_bit);
        }
    }
    *cursor = block;
}

/* Store the output's `blocks` that are in the chunk, and return the next one. Each loop has no
 * branch that depends on the data, and short chains of dependent instructions. */
INLINE ptrdiff_t store_chunk(
    Chunk *restrict chunk, Range blocks, Totals *totals, const Sum *sum, const Offsets *offsets,
    int width
) {
    Share output = sum->output;
    ptrdiff_t copied[CHUNK_GROUP_COUNT], encoded[CHUNK_GROUP_COUNT], block = blocks.first;
    int copied_count = 0, encoded_count = 0, group_count = count_groups(width);
    uint64_t first_index = chunk->first_index;
    for (blocks.end = MIN(blocks.end, block + CHUNK_GROUP_COUNT); block < blocks.end; block++) {
        uint64_t slot = get_index(output, block) - first_index;
        if (slot >= chunk->slot_count) break;
        if (output.indexes) __builtin_prefetch(output.indexes + block + PREFETCH_BLOCK_COUNT);
        bool is_copy = chunk->slots[slot].weight == 1;
        chunk->slots[slot].weight = 0;
        copied[copied_count] = encoded[encoded_count] = block;
        copied_count += is_copy, encoded_count += !is_copy;
    }
    for (int k = 0; k < copied_count; k++) {
        uint64_t slot = get_index(output, copied[k]) - first_index;
        uint8_t *mantissas = get_mantissas(output, copied[k], width);
        output.data[1 + copied[k]] = chunk->slots[slot].exponent;
        /* A constant length saves a call. */
        if (output.bits == 4) memcpy(mantissas, chunk->slots[slot].mantissas, width / 2);
        else memcpy(mantissas, chunk->slots[slot].mantissas, width * output.bits / 8);
        FOR_BLOCK_GROUPS(i) chunk->fixed[slot * group_count + i] = (Integers){0};
    }
    double unit = get_output_unit(sum);
    int64_t magnitude_bits = totals->magnitude_bits;
    for (int k = 0; k < encoded_count; k++) {
        uint64_t offset = (get_index(output, encoded[k]) - first_index) * group_count;
        Doubles *values = chunk->values + offset;
        if (!chunk->has_shift) {
            FOR_BLOCK_GROUPS(i) values[i] = convert_to_doubles(chunk->fixed[offset + i]) * unit;
        }
        int64_t bits = encode_exponent(output, encoded[k], values, width);
        magnitude_bits = MAX(magnitude_bits, bits);
    }
    totals->magnitude_bits = magnitude_bits;
    for (int k = 0; k < encoded_count; k++) {
        uint64_t index = get_index(output, encoded[k]), offset = (index - first_index) * group_count;
        Integers mantissas[MAX_GROUP_COUNT], *fixed = chunk->fixed + offset;
        int exponent = output.data[1 + encoded[k]];
        encode_mantissas(mantissas, output, encoded[k], chunk->values + offset, offsets, width);
        uint64_t multiplier = get_block_multiplier(index);
        FOR_BLOCK_GROUPS(i) {
            Integers decoded = mantissas[i] << exponent << output.shift;
            chunk->rounding_sums[i] += multiplier * (fixed[i] - decoded);
            fixed[i] = (Integers){0};
        }
    }
    if (chunk->has_shift) memset(chunk->values, 0, sizeof chunk->values);
    return block;
}

INLINE void sum_blocks(Range blocks, Totals *totals, const Sum *sum, int width) {
    if (blocks.first >= blocks.end) return;
    _Alignas(64) Chunk chunk = {.has_shift = false};
    Offsets offsets = create_offsets(sum->output, sum->dither);
    ptrdiff_t cursors[sum->term_count];
    uint64_t last_index = get_index(sum->output, blocks.end - 1);
    for (ptrdiff_t j = 0; j < sum->term_count; j++) {
        cursors[j] = find_block(sum->terms[j].share, get_index(sum->output, blocks.first));
        chunk.has_shift |= sum->terms[j].share.shift > 0;
    }
    while (blocks.first < blocks.end) {
        chunk.first_index = get_index(sum->output, blocks.first);
        uint64_t last_slot = CHUNK_GROUP_COUNT / count_groups(width) - 1;
        chunk.slot_count = MIN(last_slot, last_index - chunk.first_index) + 1;
        for (ptrdiff_t j = 0; j < sum->term_count; j++) {
            Term term = sum->terms[j];
            CALL_WITH_BITS(term.share.bits, add_term, &chunk, sum, term, &cursors[j], width);
        }
        blocks.first = store_chunk(&chunk, blocks, totals, sum, &offsets, width);
    }
    totals->checksum += merge_lane_checksums(chunk.rounding_sums);
    totals->fixed_sums[0] += merge_lane_checksums(chunk.clip_sums);
}

/* Read each term once. `totals` get the checksums of the rounding and of the clips' errors. */
KERNEL void sum_shares(Range blocks, Totals *totals, const Sum *sum) {
    CALL_WITH_WIDTH(sum->output.width, sum_blocks, blocks, totals, sum);
}
