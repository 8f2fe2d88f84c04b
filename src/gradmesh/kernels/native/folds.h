/* The kernels of folds.py. Every sum has a fixed order, so all processors compute the same bits. */
#pragma once

#include "shares.h"

#define BASIS_SIZE 4
#define BAND_COUNT (BASIS_SIZE + 1)
#define BASIS_ITERATIONS 2
#define SUM_LANES 8
/* The scaled rows' energy, and the unscaled products with themselves and with the model. */
#define FOLD_SUM_COUNT 3
/* A direction that keeps less of its squared length after orthogonalization is rounding noise. */
#define MIN_INDEPENDENT_FRACTION 1e-10

typedef float Lanes __attribute__((vector_size(SUM_LANES * sizeof(float)), aligned(1), may_alias));

/* Store `size` values of `share` from `start` on, without the fixed-point scale. */
INLINE void decode_range(UnalignedFloat *output, Share share, ptrdiff_t start, ptrdiff_t size) {
    int bits = share.data[0];
    for (ptrdiff_t block = start / BLOCK_SIZE; block * BLOCK_SIZE < start + size; block++) {
        const void *data = share.data + 1 + share.block_count + block * BLOCK_SIZE * bits / 8;
        float values[BLOCK_SIZE];
        float unit = get_power_of_two(share.data[1 + block] % 64 - FIXED_POINT_BITS);
        prefetch_ahead(data, BLOCK_SIZE * bits / 8);
        if (bits <= 8) {
            int8_t mantissas[BLOCK_SIZE];
            load_small_integers(mantissas, data, bits);
            FOR_EACH_LANE(i) values[i] = mantissas[i] * unit;
        } else if (bits == 16) {
            FOR_EACH_LANE(i) values[i] = ((const UnalignedInt16 *)data)[i] * unit;
        } else if (bits == 32) {
            FOR_EACH_LANE(i) values[i] = ((const UnalignedInt32 *)data)[i] * unit;
        } else {
            FOR_EACH_LANE(i) values[i] = ((const UnalignedInt64 *)data)[i] * unit;
        }
        ptrdiff_t offset = block * BLOCK_SIZE - start;
        ptrdiff_t first = MAX(0, -offset), count = MIN(BLOCK_SIZE, size - offset) - first;
        if (count == BLOCK_SIZE) {
            FOR_EACH_LANE(i) output[offset + i] = values[i];
        } else {
            memcpy(output + offset + first, values + first, count * sizeof(float));
        }
    }
}

INLINE float add_lanes(const Lanes *lanes) {
    Lanes sum = *lanes;
    sum += (Lanes){sum[4], sum[5], sum[6], sum[7], sum[0], sum[1], sum[2], sum[3]};
    sum += (Lanes){sum[2], sum[3], sum[0], sum[1], sum[6], sum[7], sum[4], sum[5]};
    return sum[0] + sum[1];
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
        float product = add_lanes(&sums[i]);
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

/* `count` rows of `width` values, each with its index in its tensor and its row in `fold`. */
typedef struct {
    UnalignedFloat *fold;
    UnalignedDouble *sums;
    const UnalignedFloat *scales;
    const UnalignedInt64 *indexes, *targets;
    ptrdiff_t count, width;
} FoldedRows;

/* Fold the rows in `range`, which `values` and `model` begin with. That is one pass. */
KERNEL void fold_rows(
    FoldedRows rows, Range range, const UnalignedFloat *values, const UnalignedFloat *model
) {
    double sums[FOLD_SUM_COUNT] = {0};
    FOR_EACH_INDEX(row, range) {
        uint64_t hash = (rows.indexes[row] + (uint64_t)1) * 0x9E3779B97F4A7C15;
        hash = (hash ^ hash >> 30) * 0xBF58476D1CE4E5B9;
        float scale = rows.scales[row] * (1 - (int)(hash >> 62 & 2)), square = 0, product = 0;
        UnalignedFloat *target = rows.fold + rows.targets[row] * rows.width;
        ptrdiff_t start = 0;
        if (rows.width >= SUM_LANES) {
            Lanes squares = {0}, products = {0};
            for (; start + SUM_LANES <= rows.width; start += SUM_LANES) {
                Lanes lanes = *(const Lanes *)(values + start);
                squares += lanes * lanes;
                products += lanes * *(const Lanes *)(model + start);
                *(Lanes *)(target + start) += scale * lanes;
            }
            square = add_lanes(&squares), product = add_lanes(&products);
        }
        for (int count = rows.width % SUM_LANES; count; count--, start++) {
            float value = values[start];
            square += value * value, product += value * model[start];
            target[start] += scale * value;
        }
        sums[0] += (double)scale * scale * square, sums[1] += square, sums[2] += product;
        values += rows.width, model += rows.width;
    }
    for (int i = 0; i < FOLD_SUM_COUNT; i++) rows.sums[i] += sums[i];
}

/* Fold `size` values of `share` from `start` on. `model` is optional. `buffer` is zero on entry, and
 * has room for the buffered rows of both. */
KERNEL void fold_share(
    FoldedRows rows, Share share, Share model, ptrdiff_t start, ptrdiff_t size, float *buffer
) {
    ptrdiff_t step = count_buffered_rows(rows.width), capacity = step * rows.width;
    for (ptrdiff_t row = 0; row < rows.count; row += step) {
        ptrdiff_t offset = row * rows.width, count = MIN(capacity, size - offset);
        decode_range(buffer, share, start + offset, count);
        memset(buffer + count, 0, (capacity - count) * sizeof(float));
        if (model.data) decode_range(buffer + capacity, model, start + offset, count);
        fold_rows(rows, (Range){row, MIN(row + step, rows.count)}, buffer, buffer + capacity);
    }
}

/* A row that is not listed has `scale`, and one of `count` targets from `first_target` on. */
typedef struct {
    ptrdiff_t first_target;
    uint32_t count;
    float scale;
} OtherRows;

/* Fold the rows of `share`, whose `indexes` include those of `listed`. `buffer` has room for the
 * buffered rows. */
KERNEL void fold_table(
    FoldedRows listed, OtherRows others, Share share, Vector indexes, float *buffer
) {
    int64_t targets[ROW_BUFFER_SIZE];
    float scales[ROW_BUFFER_SIZE];
    ptrdiff_t step = count_buffered_rows(listed.width), rank = 0;
    double unit = get_power_of_two(-FIXED_POINT_BITS);
    FoldedRows rows = {listed.fold, listed.sums, scales, NULL, targets, 0, listed.width};
    for (ptrdiff_t first = 0; first < indexes.size; first += step) {
        rows.indexes = (UnalignedInt64 *)indexes.data + first;
        rows.count = MIN(step, indexes.size - first);
        for (ptrdiff_t i = 0; i < rows.count; i++) {
            if (rank < listed.count && listed.indexes[rank] == rows.indexes[i]) {
                targets[i] = listed.targets[rank], scales[i] = listed.scales[rank], rank++;
            } else {
                targets[i] = others.first_target + (uint32_t)rows.indexes[i] % others.count;
                scales[i] = others.scale;
            }
        }
        decode_rows(buffer, (Range){first, first + rows.count}, rows.width, share, unit);
        fold_rows(rows, (Range){0, rows.count}, buffer, buffer);
    }
}
