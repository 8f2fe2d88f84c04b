/* Every kernel loads a block of 64 values into doubles or 64-bit integers, computes in registers
 * and stores the block. One loop thus serves float32 and float64, and a short last block. */
#pragma once

#include <math.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <string.h>

#if __BYTE_ORDER__ != __ORDER_LITTLE_ENDIAN__
#error "gradmesh supports little-endian processors only"
#endif

/* Tests define SINGLE_TARGET, to compare the results of the instruction sets. */
#if defined(__x86_64__) && defined(__GLIBC__) && __GNUC__ >= 12 && !defined(SINGLE_TARGET)
#define KERNEL static __attribute__((target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")))
#define VECTOR_BYTES \
    (__builtin_cpu_supports("x86-64-v4") ? 64 : __builtin_cpu_supports("x86-64-v3") ? 32 : 16)
#else
#define KERNEL static
#define VECTOR_BYTES __BIGGEST_ALIGNMENT__
#endif
#define INLINE static inline __attribute__((always_inline))

#define BLOCK_SIZE 64
#define FLOAT_BLOCK_BYTES (BLOCK_SIZE * sizeof(float))
/* Complete unrolling would come before vectorization, and prevent that of reductions. */
#define FOR_EACH_LANE(i) _Pragma("GCC unroll 8") for (int i = 0; i < BLOCK_SIZE; i++)
#define MIN(a, b) ((a) < (b) ? (a) : (b))
#define MAX(a, b) ((a) > (b) ? (a) : (b))
/* Adding this to a double rounds it, and leaves the integer in the low bits. */
#define ROUNDING_OFFSET 0x1.8p52
/* The distance of prefetching, in blocks. */
#define DENSE_LOOKAHEAD 16

/* A contiguous array. `data` is NULL for an argument of None, and may be unaligned. */
typedef struct {
    char *data;
    ptrdiff_t size;
    ptrdiff_t item_bytes;
} Vector;

/* The blocks, lines or rows that one call of a kernel processes. */
typedef struct {
    ptrdiff_t first;
    ptrdiff_t end;
} Range;

#define FOR_EACH_INDEX(index, range) for (ptrdiff_t index = range.first; index < range.end; index++)

/* What a kernel finds in its range. Each field starts at zero, and `add_totals` combines ranges. */
typedef struct {
    int64_t magnitude_bits;
    ptrdiff_t count;
    uint64_t fixed_sums[BLOCK_SIZE];
    uint64_t checksum;
} Totals;

typedef float UnalignedFloat __attribute__((aligned(1), may_alias));
typedef double UnalignedDouble __attribute__((aligned(1), may_alias));
typedef int16_t UnalignedInt16 __attribute__((aligned(1), may_alias));
typedef int32_t UnalignedInt32 __attribute__((aligned(1), may_alias));
typedef uint32_t UnalignedUint32 __attribute__((aligned(1), may_alias));
typedef int64_t UnalignedInt64 __attribute__((aligned(1), may_alias));

INLINE ptrdiff_t count_blocks(ptrdiff_t size) { return (size + BLOCK_SIZE - 1) / BLOCK_SIZE; }

/* The hardware prefetcher alone leaves one core well below its memory bandwidth. */
INLINE void prefetch_ahead(const void *data, int byte_count) {
    for (int i = 0; i < byte_count; i += 64) {
        __builtin_prefetch((char *)((uintptr_t)data + 4096 + i));
    }
}

INLINE char *get_block(Vector vector, ptrdiff_t block) {
    return vector.data + block * BLOCK_SIZE * vector.item_bytes;
}

INLINE void prefetch_block(Vector vector, ptrdiff_t block) {
    uintptr_t data = (uintptr_t)vector.data + block * BLOCK_SIZE * vector.item_bytes;
    for (int i = 0; i < vector.item_bytes * BLOCK_SIZE; i += 4 * 64) {
        for (int j = 0; j < 4 * 64; j += 64) __builtin_prefetch((char *)(data + i + j));
    }
}

/* Only whole float32 blocks are skipped, because a constant length makes the test cheap. */
INLINE bool is_skippable(Vector vector, ptrdiff_t block) {
    return vector.item_bytes == sizeof(float) && (block + 1) * BLOCK_SIZE <= vector.size;
}

/* Values beyond the end of `source` are zero. */
INLINE void load_block(double *restrict values, Vector source, ptrdiff_t block) {
    ptrdiff_t count = source.size - block * BLOCK_SIZE;
    const char *data = get_block(source, block);
    char padded[BLOCK_SIZE * sizeof(double)];
    if (count < BLOCK_SIZE) {
        memset(padded, 0, sizeof padded);
        if (count > 0) memcpy(padded, data, count * source.item_bytes);
        data = padded;
    }
    if (source.item_bytes == sizeof(float)) {
        FOR_EACH_LANE(i) values[i] = ((const UnalignedFloat *)data)[i];
    } else {
        FOR_EACH_LANE(i) values[i] = ((const UnalignedDouble *)data)[i];
    }
}

/* Values beyond the end of `target` are dropped. */
INLINE void store_block(Vector target, ptrdiff_t block, const double *restrict values) {
    ptrdiff_t count = target.size - block * BLOCK_SIZE;
    char *destination = get_block(target, block);
    char padded[BLOCK_SIZE * sizeof(double)];
    char *data = count < BLOCK_SIZE ? padded : destination;
    if (target.item_bytes == sizeof(float)) {
        FOR_EACH_LANE(i) ((UnalignedFloat *)data)[i] = (float)values[i];
    } else {
        FOR_EACH_LANE(i) ((UnalignedDouble *)data)[i] = values[i];
    }
    if (count < BLOCK_SIZE) memcpy(destination, padded, count * target.item_bytes);
}

/* Extend the signs of 4 or 8 `bits`. The first value of a byte is in its low bits. */
INLINE void load_small_integers(int8_t *restrict values, const uint8_t *data, int bits) {
    if (bits == 8) {
        memcpy(values, data, BLOCK_SIZE);
        return;
    }
    UnalignedInt16 *pairs = (void *)values;
    for (int i = 0; i < BLOCK_SIZE / 2; i++) pairs[i] = (data[i] | data[i] << 4) & 0x0F0F;
    FOR_EACH_LANE(i) values[i] = (values[i] ^ 8) - 8;
}

INLINE int64_t get_bits(double value) {
    int64_t bits;
    memcpy(&bits, &value, sizeof bits);
    return bits;
}

INLINE double from_bits(int64_t bits) {
    double value;
    memcpy(&value, &bits, sizeof value);
    return value;
}

INLINE double get_power_of_two(int exponent) { return from_bits((int64_t)(exponent + 1023) << 52); }

/* The smallest exponent with `magnitude < 2**exponent`, or -1022 for zero. */
INLINE int get_exponent(double magnitude) { return (int)(get_bits(magnitude) >> 52) - 1022; }

/* The largest absolute value, or any NaN. Unlike fmax, integer comparison vectorizes. */
INLINE double find_magnitude(const double *values) {
    int64_t largest = 0;
    FOR_EACH_LANE(i) largest = MAX(largest, get_bits(values[i]) & INT64_MAX);
    return from_bits(largest);
}

/* Round to nearest even, for absolute values below 2**51. Unlike llrint, this vectorizes. */
INLINE int64_t round_to_integer(double value) {
    uint64_t bits = get_bits(value + ROUNDING_OFFSET);
    return (int64_t)(bits - (uint64_t)get_bits(ROUNDING_OFFSET));
}

/* Output `index` of SplitMix64, as in hashing.py. */
INLINE uint64_t generate_integer(uint64_t seed, uint64_t index) {
    uint64_t value = (index + 1) * 0x9E3779B97F4A7C15 + seed;
    value = (value ^ (value >> 30)) * 0xBF58476D1CE4E5B9;
    value = (value ^ (value >> 27)) * 0x94D049BB133111EB;
    return value ^ (value >> 31);
}

/* Odd multipliers are invertible, so an error in a single value always changes a checksum. */
INLINE uint64_t get_block_multiplier(ptrdiff_t block) { return generate_integer(1, block) | 1; }
INLINE uint64_t get_lane_multiplier(int lane) { return generate_integer(2, lane) | 1; }
INLINE int get_block_sign(ptrdiff_t block) { return generate_integer(3, block) >> 63 ? 1 : -1; }
INLINE int get_lane_sign(int lane) { return generate_integer(4, lane) >> 63 ? 1 : -1; }
