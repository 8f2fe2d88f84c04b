/* The kernels of bands.py. Every sum has a fixed order, so all processors compute the same bits. */
#pragma once

#include "shares.h"

#define BASIS_SIZE 4
#define BAND_COUNT (BASIS_SIZE + 1)
#define BASIS_ITERATIONS 2
#define SUM_LANES 8
/* A direction that keeps less of its squared length after orthogonalization is rounding noise. */
#define MIN_INDEPENDENT_FRACTION 1e-10

typedef float Lanes __attribute__((vector_size(SUM_LANES * sizeof(float)), aligned(1), may_alias));

typedef struct {
    float model, own;
} DotProducts;

/* Store the values of `share` from `start` on. Return their products with `model` and themselves. */
KERNEL DotProducts decode_floats(
    UnalignedFloat *output, Share share, ptrdiff_t start, Vector model
) {
    const UnalignedFloat *factors = (void *)model.data;
    float sums[BLOCK_SIZE] = {0}, squares[BLOCK_SIZE] = {0};
    ptrdiff_t size = model.size;
    int bits = share.data[0];
    for (ptrdiff_t block = start / BLOCK_SIZE; block * BLOCK_SIZE < start + size; block++) {
        const void *data = share.data + 1 + share.block_count + block * BLOCK_SIZE * bits / 8;
        float values[BLOCK_SIZE], unit = get_power_of_two(share.data[1 + block] % 64);
        prefetch_ahead(data, BLOCK_SIZE * bits / 8);
        if (bits <= 8) {
            int8_t mantissas[BLOCK_SIZE];
            load_small_integers(mantissas, data, bits);
            FOR_EACH_LANE(i) values[i] = mantissas[i] * unit;
        } else if (bits == 16) {
            FOR_EACH_LANE(i) values[i] = ((const UnalignedInt16 *)data)[i] * unit;
        } else {
            FOR_EACH_LANE(i) values[i] = ((const UnalignedInt64 *)data)[i] * unit;
        }
        ptrdiff_t offset = block * BLOCK_SIZE - start;
        ptrdiff_t first = MAX(0, -offset), count = MIN(BLOCK_SIZE, size - offset) - first;
        if (count == BLOCK_SIZE) {
            FOR_EACH_LANE(i) output[offset + i] = values[i];
            FOR_EACH_LANE(i) sums[i] += factors[offset + i] * values[i];
            FOR_EACH_LANE(i) squares[i] += values[i] * values[i];
        } else {
            memcpy(output + offset + first, values + first, count * sizeof(float));
            for (int i = first; i < first + count; i++) sums[i] += factors[offset + i] * values[i];
            for (int i = first; i < first + count; i++) squares[i] += values[i] * values[i];
        }
    }
    for (int half = BLOCK_SIZE / 2; half; half /= 2) {
        for (int i = 0; i < half; i++) sums[i] += sums[half + i];
        for (int i = 0; i < half; i++) squares[i] += squares[half + i];
    }
    return (DotProducts){sums[0], squares[0]};
}

/* Store the dot product of `vector` with each of `count` rows that are `stride` apart. */
INLINE void multiply_rows(
    float *products, const UnalignedFloat *vector, ptrdiff_t size, const UnalignedFloat *rows,
    ptrdiff_t stride, int count
) {
    Lanes sums[BASIS_SIZE] = {{0}};
    ptrdiff_t start = 0;
    for (; start + SUM_LANES <= size; start += SUM_LANES) {
        Lanes values = *(const Lanes *)(vector + start);
        for (int i = 0; i < count; i++) {
            sums[i] += values * *(const Lanes *)(rows + i * stride + start);
        }
    }
    for (int i = 0; i < count; i++) {
        Lanes sum = sums[i];
        sum += (Lanes){sum[4], sum[5], sum[6], sum[7], sum[0], sum[1], sum[2], sum[3]};
        sum += (Lanes){sum[2], sum[3], sum[0], sum[1], sum[6], sum[7], sum[4], sum[5]};
        float product = sum[0] + sum[1];
        for (ptrdiff_t j = start; j < size; j++) product += vector[j] * rows[i * stride + j];
        products[i] = product;
    }
}

INLINE float multiply_vectors(
    const UnalignedFloat *first, const UnalignedFloat *second, ptrdiff_t size
) {
    float product;
    multiply_rows(&product, first, size, second, 0, 1);
    return product;
}

INLINE void add_multiple(
    UnalignedFloat *restrict target, const UnalignedFloat *source, float factor, ptrdiff_t size
) {
    for (ptrdiff_t i = 0; i < size; i++) target[i] += factor * source[i];
}

/* Gram-Schmidt, twice for accuracy. A dependent row becomes zero. */
INLINE void orthonormalize_basis(UnalignedFloat *basis, ptrdiff_t size) {
    for (int i = 0; i < BASIS_SIZE; i++) {
        UnalignedFloat *row = basis + i * size;
        float initial = multiply_vectors(row, row, size);
        for (int j = 0; j < 2 * i; j++) {
            const UnalignedFloat *other = basis + j % i * size;
            add_multiple(row, other, -multiply_vectors(row, other, size), size);
        }
        float remaining = multiply_vectors(row, row, size);
        float factor = remaining > MIN_INDEPENDENT_FRACTION * initial ? 1 / sqrtf(remaining) : 0;
        for (ptrdiff_t j = 0; j < size; j++) row[j] *= factor;
    }
}

/* `count` matrices of `size` values each, with rows of `width` values. */
typedef struct {
    const UnalignedFloat *data;
    ptrdiff_t count, size, width;
} MatrixStack;

/* Subspace iteration on the rows of all matrices, each scaled to norm 1. `basis` has room for two
 * bases, and the first is the result. */
KERNEL void find_basis(UnalignedFloat *basis, MatrixStack stack) {
    ptrdiff_t width = stack.width, basis_size = BASIS_SIZE * width;
    UnalignedFloat *previous = basis + basis_size;
    uint32_t state = 1;
    for (ptrdiff_t i = 0; i < basis_size; i++) {
        state = 1664525 * state + 1013904223;
        basis[i] = (int32_t)state * 0x1p-31f;
    }
    for (int iteration = 0; iteration < BASIS_ITERATIONS; iteration++) {
        memcpy(previous, basis, basis_size * sizeof(float));
        memset(basis, 0, basis_size * sizeof(float));
        for (ptrdiff_t index = 0; index < stack.count; index++) {
            const UnalignedFloat *matrix = stack.data + index * stack.size;
            float energy = multiply_vectors(matrix, matrix, stack.size), products[BASIS_SIZE];
            for (ptrdiff_t start = 0; energy && start < stack.size; start += width) {
                multiply_rows(products, matrix + start, width, previous, width, BASIS_SIZE);
                for (int i = 0; i < BASIS_SIZE; i++) {
                    add_multiple(basis + i * width, matrix + start, products[i] / energy, width);
                }
            }
        }
        orthonormalize_basis(basis, width);
    }
}

/* For each matrix, add its products with itself and with the last matrix to `sums`: along each row
 * of `basis`, which is optional, and in all directions. */
KERNEL void add_band_products(
    UnalignedDouble *sums, MatrixStack stack, const UnalignedFloat *basis
) {
    ptrdiff_t width = stack.width;
    const UnalignedFloat *last = stack.data + (stack.count - 1) * stack.size;
    for (ptrdiff_t index = 0; index < stack.count; index++) {
        const UnalignedFloat *matrix = stack.data + index * stack.size;
        float products[2];
        multiply_rows(products, matrix, stack.size, matrix, last - matrix, 2);
        for (int i = 0; i < 2; i++) sums[(2 * index + i) * BAND_COUNT + BASIS_SIZE] += products[i];
    }
    for (ptrdiff_t start = 0; basis && start < stack.size; start += width) {
        float own[BASIS_SIZE], other[BASIS_SIZE];
        multiply_rows(other, last + start, width, basis, width, BASIS_SIZE);
        for (ptrdiff_t index = 0; index < stack.count; index++) {
            UnalignedDouble *target = sums + 2 * index * BAND_COUNT;
            const UnalignedFloat *row = stack.data + index * stack.size + start;
            multiply_rows(own, row, width, basis, width, BASIS_SIZE);
            for (int i = 0; i < BASIS_SIZE; i++) {
                target[i] += (double)own[i] * own[i];
                target[BAND_COUNT + i] += (double)own[i] * other[i];
            }
        }
    }
}
