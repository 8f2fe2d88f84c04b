/* The element-wise kernels of update_rules.py. Each replaces a gradient with its step. */
#pragma once

#include "blocks.h"

/* The state has both moments of this many values, and then those of the next chunk. */
#define MOMENT_CHUNK_SIZE (1 << 16)
/* Smaller moments become zero, before they decay to slow subnormal numbers. */
#define MIN_MOMENT 1e-25f
/* A squared gradient raises the floor of its second moment to this part of itself. */
#define PEAK_FRACTION 0.125f
/* That floor falls in proportion to later squares, so the small ones between two positives keep it. */
#define FLOOR_DECAY_FACTOR 16
#define PREFETCH_ROWS 16

enum { MOMENTUM_RULE, ADAM_RULE, TABLE_ADAM_RULE };

/* As `StepSettings`. */
typedef struct {
    float rate, first_decay, second_decay, epsilon, min_floor, max_floor, gradient_fraction;
} StepSettings;

INLINE float flush_value(float value, float limit) { return fabsf(value) < limit ? 0 : value; }

INLINE float update_mean(UnalignedFloat *mean, float value, float decay) {
    return *mean = flush_value(*mean * decay + (1 - decay) * value, MIN_MOMENT);
}

INLINE void apply_adam(
    UnalignedFloat *values, UnalignedFloat *first, UnalignedFloat *second, ptrdiff_t size,
    StepSettings settings
) {
    float weight = 1 - settings.second_decay, low = settings.min_floor * settings.min_floor;
    float high = settings.max_floor * settings.max_floor;
    _Pragma("GCC ivdep") for (ptrdiff_t i = 0; i < size; i++) {
        float gradient = values[i], square = gradient * gradient;
        float floor = MAX(PEAK_FRACTION * square, second[i] - FLOOR_DECAY_FACTOR * weight * square);
        float moment = second[i] * settings.second_decay + weight * square;
        floor = MIN(MAX(floor, low), high);
        second[i] = moment = flush_value(MAX(floor, moment), MIN_MOMENT);
        float direction = update_mean(first + i, gradient, settings.first_decay);
        direction += settings.gradient_fraction * (gradient - direction);
        values[i] = direction / (sqrtf(moment) + settings.epsilon) * settings.rate;
    }
}

/* The divisor has half of the gradient's own square. So a key's positive `k` is divided by the root
 * of `k - 0.5` squares, as its negatives before and after it are on average. */
INLINE void apply_table_adam(
    UnalignedFloat *values, UnalignedFloat *first, UnalignedFloat *second, ptrdiff_t size,
    StepSettings settings
) {
    float weight = 1 - settings.second_decay, floor = settings.min_floor * settings.min_floor;
    _Pragma("GCC ivdep") for (ptrdiff_t i = 0; i < size; i++) {
        float change = values[i] * values[i] - second[i];
        float divisor = sqrtf(MAX(floor, second[i] + weight / (2 - weight) * change));
        second[i] = flush_value(MAX(floor, second[i] + weight * change), MIN_MOMENT);
        float direction = values[i] / (divisor + settings.epsilon);
        values[i] = update_mean(first + i, direction, settings.first_decay) * settings.rate;
    }
}

KERNEL void apply_rule(
    Range range, int rule, Vector gradient, UnalignedFloat *state, StepSettings settings
) {
    for (ptrdiff_t start = range.first, size; start < range.end; start += size) {
        ptrdiff_t chunk = start - start % MOMENT_CHUNK_SIZE;
        ptrdiff_t chunk_size = MIN(MOMENT_CHUNK_SIZE, gradient.size - chunk);
        UnalignedFloat *values = (UnalignedFloat *)gradient.data + start;
        size = MIN(chunk + chunk_size, range.end) - start;
        if (rule == MOMENTUM_RULE) {
            _Pragma("GCC ivdep") for (ptrdiff_t i = 0; i < size; i++) {
                float mean = update_mean(state + start + i, values[i], settings.first_decay);
                values[i] = mean * settings.rate;
            }
            continue;
        }
        UnalignedFloat *first = state + chunk + start, *second = first + chunk_size;
        if (rule == ADAM_RULE) apply_adam(values, first, second, size, settings);
        else apply_table_adam(values, first, second, size, settings);
    }
}

KERNEL void subtract_values(Range range, UnalignedFloat *values, const UnalignedFloat *steps) {
    _Pragma("GCC ivdep") FOR_EACH_INDEX(i, range) values[i] -= steps[i];
}

typedef struct __attribute__((packed, may_alias)) {
    float square_sum;
    uint32_t step_count;
} RowState;

/* As `RowSettings`. */
typedef struct {
    uint32_t step_count;
    float rate, forgetting_rate, floor, l2, step_weight;
} RowSettings;

typedef struct {
    UnalignedFloat *values, *weighted_steps;
    RowState *states;
    ptrdiff_t width;
} SparseTable;

/* Sixteen partial sums are added in a fixed order, so the vector width changes no bit. */
INLINE float sum_row_squares(const UnalignedFloat *row, ptrdiff_t width) {
    float sums[16] = {0};
    ptrdiff_t start = 0;
    for (; start + 16 <= width; start += 16) {
        _Pragma("GCC unroll 1") for (int i = 0; i < 16; i++) {
            sums[i] += row[start + i] * row[start + i];
        }
    }
    for (int i = 0; i < width - start; i++) sums[i] += row[start + i] * row[start + i];
    _Pragma("GCC unroll 4") for (int half = 8; half; half /= 2) {
        for (int i = 0; i < half; i++) sums[i] += sums[i + half];
    }
    return sums[0];
}

/* The penalty of all steps since the row's last one is implicit, so it cannot overshoot. */
INLINE void step_row(
    SparseTable table, ptrdiff_t index, const UnalignedFloat *gradient, RowSettings settings
) {
    RowState *state = table.states + index;
    float elapsed = settings.step_count - state->step_count;
    float sum = state->square_sum / (1 + elapsed * settings.forgetting_rate);
    float square = gradient ? sum_row_squares(gradient, table.width) : 0;
    float rate = settings.rate / sqrtf(settings.floor + sum + square / 2);
    float factor = 1 / (1 + rate * settings.l2 * elapsed);
    *state = (RowState){flush_value(sum + square, MIN_MOMENT), settings.step_count};
    UnalignedFloat *row = table.values + index * table.width;
    _Pragma("GCC ivdep") for (ptrdiff_t i = 0; i < table.width; i++) {
        float value = flush_value((gradient ? row[i] - rate * gradient[i] : row[i]) * factor, 1e-18f);
        if (table.weighted_steps) {
            table.weighted_steps[index * table.width + i] += settings.step_weight * (row[i] - value);
        }
        row[i] = value;
    }
}

INLINE void step_listed_rows(
    Range range, SparseTable table, Vector rows, const UnalignedFloat *gradients, RowSettings settings
) {
    const UnalignedInt64 *indexes = (void *)rows.data;
    FOR_EACH_INDEX(i, range) {
        ptrdiff_t later = indexes[MIN(i + PREFETCH_ROWS, rows.size - 1)];
        __builtin_prefetch(table.states + later);
        for (ptrdiff_t j = 0; j < table.width + 15; j += 16) {
            __builtin_prefetch(table.values + later * table.width + j);
        }
        if (gradients) step_row(table, indexes[i], gradients + (i - range.first) * table.width, settings);
        else step_row(table, indexes[i], NULL, settings);
    }
}

/* `gradients` is optional, and begins with the first row of `range`. */
KERNEL void step_rows(
    Range range, SparseTable table, Vector indexes, const UnalignedFloat *gradients,
    RowSettings settings
) {
    /* The usual width gets its own copy of the loop. */
    if (table.width == 16) step_listed_rows(range, table, indexes, gradients, settings);
    else step_listed_rows(range, table, indexes, gradients, settings);
}

static bool are_rows_ascending(Vector indexes, ptrdiff_t row_count) {
    int64_t previous = -1;
    for (ptrdiff_t i = 0; i < indexes.size; i++) {
        if (((UnalignedInt64 *)indexes.data)[i] <= previous) return false;
        previous = ((UnalignedInt64 *)indexes.data)[i];
    }
    return previous < row_count;
}
