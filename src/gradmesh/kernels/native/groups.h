/* Arithmetic on groups of four 64-bit values. AVX2 cannot convert those between integers and
 * doubles, so the compiler would not vectorize a loop that does. */
#pragma once

#include "blocks.h"

/* No function here is called, because all are inlined. */
#pragma GCC diagnostic ignored "-Wpsabi"

#define GROUP_SIZE 4
#define MAX_GROUP_COUNT (BLOCK_SIZE / GROUP_SIZE)
#define GROUP(type) type __attribute__((vector_size(GROUP_SIZE * sizeof(type)), aligned(1), may_alias))
#define FOR_EACH_MEMBER(i) _Pragma("GCC unroll 4") for (int i = 0; i < GROUP_SIZE; i++)
#define LIST_MEMBERS(values) {(values)[0], (values)[1], (values)[2], (values)[3]}

typedef GROUP(uint64_t) Integers;
typedef GROUP(int64_t) SignedIntegers;
typedef GROUP(uint32_t) ShortIntegers;
typedef GROUP(int32_t) SignedShortIntegers;
typedef GROUP(double) Doubles;
typedef GROUP(float) Floats;

INLINE int count_groups(int size) { return (size + GROUP_SIZE - 1) / GROUP_SIZE; }

/* As `(double)(int64_t)`. Each half is exact, so only their sum rounds. */
INLINE Doubles convert_to_doubles(Integers values) {
    Doubles high = (Doubles)(values >> 32 ^ (uint64_t)get_bits(0x1p84 + 0x1p63));
    Doubles low = (Doubles)((values & UINT32_MAX) | (uint64_t)get_bits(0x1p52));
    return (high - (0x1p84 + 0x1p63 + 0x1p52)) + low;
}

/* Round to nearest even, for absolute values below 2**51. */
INLINE Integers round_to_integers(Doubles values) {
    return (Integers)(values + ROUNDING_OFFSET) - (uint64_t)get_bits(ROUNDING_OFFSET);
}

/* As `llrint`. */
INLINE Integers round_large_values(Doubles values) {
    Doubles high = values + 0x1p32 * ROUNDING_OFFSET;
    return ((Integers)high << 32) + round_to_integers(values - (high - 0x1p32 * ROUNDING_OFFSET));
}

/* As `(int64_t)`. */
INLINE Integers truncate_values(Doubles values) {
    Doubles results;
    _Pragma("GCC unroll 1") for (int i = 0; i < GROUP_SIZE; i++) results[i] = trunc(values[i]);
    return round_large_values(results);
}

/* Only the low 32 bits of each product are valid. */
INLINE Integers multiply_low_halves(Integers values, uint32_t factor) {
    typedef uint32_t Halves __attribute__((vector_size(sizeof(Integers))));
    return (Integers)((Halves)values * factor);
}

INLINE Integers select_larger(Integers first, Integers second) {
    Integers mask = (Integers)((SignedIntegers)first > (SignedIntegers)second);
    return (first & mask) | (second & ~mask);
}

INLINE Integers swap_halves(Integers values) {
    return (Integers){values[2], values[3], values[0], values[1]};
}

/* For values below 2**63. */
INLINE uint64_t find_largest(Integers values) {
    values = select_larger(values, swap_halves(values));
    return MAX(values[0], values[1]);
}

INLINE uint64_t merge_bits(Integers values) {
    values |= swap_halves(values);
    return values[0] | values[1];
}

/* Read group `index` of an array of signed integers. The first of a byte is in its low bits. */
INLINE Integers load_integers(const uint8_t *data, int index, int bits) {
    data += index * bits * GROUP_SIZE / 8;
    if (bits == 4) {
        typedef int16_t Words __attribute__((vector_size(sizeof(Integers))));
        Integers copies = (Integers)((Words){0} + *(const UnalignedInt16 *)data);
        return ((copies >> (Integers){0, 4, 8, 12} & 15) ^ 8) - 8;
    }
    if (bits == 8) return (Integers)LIST_MEMBERS((const int8_t *)data);
    if (bits == 16) return (Integers)LIST_MEMBERS((const UnalignedInt16 *)data);
    if (bits == 32) return (Integers)LIST_MEMBERS((const UnalignedInt32 *)data);
    return *(const Integers *)data;
}

/* Write the low `bits` of `group_count` groups. */
INLINE void store_integers(uint8_t *data, const Integers *values, int group_count, int bits) {
    int step = MAX(1, 16 / bits);
    _Pragma("GCC unroll 16") for (int first = 0; first < group_count; first += step) {
        uint8_t *target = data + first * bits * GROUP_SIZE / 8;
        if (bits == 64) {
            *(Integers *)target = values[first];
        } else if (bits == 32) {
            *(ShortIntegers *)target = __builtin_convertvector(values[first], ShortIntegers);
        } else {
            int count = MIN(step, group_count - first);
            Integers fields = {0}, positions = (Integers){0, 1, 2, 3} * (uint64_t)bits;
            _Pragma("GCC unroll 4") for (int i = 0; i < count; i++) {
                Integers low_bits = values[first + i] & ((1u << bits) - 1);
                fields |= low_bits << (positions + (uint64_t)(i * GROUP_SIZE * bits));
            }
            uint64_t word = merge_bits(fields);
            if (count == step) *(UnalignedInt64 *)target = word;
            else memcpy(target, &word, count * bits * GROUP_SIZE / 8);
        }
    }
}
