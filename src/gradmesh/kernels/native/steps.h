/* The kernels of steps.py. The matrix products between them stay in BLAS. */
#pragma once

#include "blocks.h"

#define PREFETCH_SAMPLES 16

/* Each row has `numeric_count` values, then `width` values for each of `key_count` keys. */
typedef struct {
    ptrdiff_t row_count, numeric_count, key_count, width;
} InputShape;

typedef int32_t UnalignedInt32 __attribute__((aligned(1), may_alias));

/* Conversion to doubles would slow these loops, so they are compiled for each type. */
#define Real float
#define TYPED(name) name##_float
#include "typed_steps.h"
#undef Real
#undef TYPED
#define Real double
#define TYPED(name) name##_double
#include "typed_steps.h"
#undef Real
#undef TYPED

#define CALL_TYPED(vector, name, ...) \
    ((vector).item_bytes == sizeof(float) ? name##_float(__VA_ARGS__) : name##_double(__VA_ARGS__))

KERNEL bool are_keys_in_range(Vector keys, ptrdiff_t bucket_count) {
    uint32_t largest = 0;
    for (ptrdiff_t i = 0; i < keys.size; i++) {
        largest = MAX(largest, ((UnalignedUint32 *)keys.data)[i]);
    }
    return !keys.size || largest < MIN(bucket_count, INT32_MAX);
}

/* Return the sum of the losses. `residuals` has exp(-|logit|) on entry. */
KERNEL double compute_residuals(Vector residuals, Vector logits, Vector labels) {
    double loss = 0, scale = 1.0 / logits.size;
    for (ptrdiff_t block = 0; block < count_blocks(logits.size); block++) {
        double values[BLOCK_SIZE], scores[BLOCK_SIZE], targets[BLOCK_SIZE];
        double sums[BLOCK_SIZE], factors[BLOCK_SIZE];
        load_block(values, residuals, block);
        load_block(scores, logits, block);
        load_block(targets, labels, block);
        FOR_EACH_LANE(i) {
            factors[i] = 1 + values[i];
            sums[i] = MAX(scores[i], 0) - scores[i] * targets[i];
            values[i] = ((scores[i] > 0 ? 1 : values[i]) / factors[i] - targets[i]) * scale;
        }
        store_block(residuals, block, values);
        /* No factor exceeds 2, so one logarithm serves the block. */
        _Pragma("GCC unroll 6") for (int half = BLOCK_SIZE / 2; half; half /= 2) {
            for (int i = 0; i < half; i++) {
                sums[i] += sums[i + half];
                factors[i] *= factors[i + half];
            }
        }
        loss += sums[0] + log(factors[0]);
    }
    return loss;
}

/* Copy rows `order` of `rows`, or all of them without `order`, into the three `fields`. */
KERNEL void split_rows(const Vector *fields, Vector rows, Vector order) {
    const UnalignedInt64 *indexes = (void *)order.data;
    ptrdiff_t count = fields[2].size;
    ptrdiff_t numeric_bytes = 4 * fields[0].size / count, key_bytes = 4 * fields[1].size / count;
    ptrdiff_t row_bytes = numeric_bytes + key_bytes + 4;
    for (ptrdiff_t i = 0; i < count; i++) {
        const char *row = rows.data + (indexes ? indexes[i] : i) * row_bytes;
        if (indexes && i + PREFETCH_SAMPLES < count) {
            const char *later = rows.data + indexes[i + PREFETCH_SAMPLES] * row_bytes;
            for (ptrdiff_t j = 0; j < row_bytes; j += 64) __builtin_prefetch(later + j);
            __builtin_prefetch(later + row_bytes - 1);
        }
        memcpy(fields[0].data + i * numeric_bytes, row, numeric_bytes);
        memcpy(fields[1].data + i * key_bytes, row + numeric_bytes, key_bytes);
        memcpy(fields[2].data + i * 4, row + row_bytes - 4, 4);
    }
}
