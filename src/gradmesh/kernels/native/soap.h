/* SOAP (arXiv:2409.11321): Adam in the eigenbases of a tile's two gradient covariances. */
#pragma once

#include "matrices.h"
#include "update_rules.h"

#define MAX_TILE_SIZE 128
/* The reflections pass over this many columns at once, which stay in the first-level cache. */
#define PANEL_WIDTH 32
#define PART_COUNT (PANEL_WIDTH * sizeof(float) / sizeof(PanelPart))
#define FOR_EACH_PART(j) _Pragma("GCC unroll 4") for (size_t j = 0; j < PART_COUNT; j++)
/* Products of the values that these limits keep are not subnormal. */
#define MIN_GRADIENT 1e-18f
#define MIN_BASIS_VALUE 1e-12f
/* Relative to the trace. It keeps the basis of directions without a gradient. */
#define COVARIANCE_DAMPING 1e-10f

/* A row of `plan_tiles`. `basis_sizes` has the tile's side, or 0 for a side without a basis. */
typedef struct __attribute__((packed, may_alias)) {
    int64_t offset, state_offset, sizes[2], basis_sizes[2];
} SoapTile;

typedef float PanelPart __attribute__((vector_size(32), aligned(1), may_alias));
typedef float Square[MAX_TILE_SIZE * MAX_TILE_SIZE];
typedef float Panel[MAX_TILE_SIZE][PANEL_WIDTH];

typedef struct {
    Square gradient, product, basis, rotation, normals;
    Panel panel;
} Workspace;

INLINE Matrix view_matrix(UnalignedFloat *data, int row_count, int column_count) {
    return (Matrix){data, row_count, column_count, column_count, 1};
}

INLINE Matrix transpose_matrix(Matrix matrix) {
    return (Matrix){
        matrix.data, matrix.column_count, matrix.row_count, matrix.column_stride, matrix.row_stride
    };
}

INLINE void transform_axis(Matrix tile, int axis, Matrix factor, Workspace *workspace) {
    if (axis) multiply_matrices(workspace->product, tile, transpose_matrix(factor));
    else multiply_matrices(workspace->product, factor, tile);
    memcpy(tile.data, workspace->product, tile.row_count * tile.column_count * sizeof(float));
}

/* The matrix `1 - normal normal^T`, for the rows from `first` on. */
typedef struct {
    float *normal;
    int first;
} Reflection;

INLINE Reflection get_reflection(Workspace *workspace, int first, int size) {
    return (Reflection){workspace->normals + first * size, first};
}

/* `result` has the panel's product with the normal of `current`. Apply that reflection, and store the
 * product with the normal of `next`, in one pass. One that begins at row `size` is none. */
INLINE void reflect_panel(
    Panel values, float *restrict result, Reflection current, Reflection next, int size
) {
    PanelPart(*restrict panel)[PART_COUNT] = (void *)values, sums[PART_COUNT], products[PART_COUNT];
    FOR_EACH_PART(j) sums[j] = ((PanelPart *)result)[j], products[j] = (PanelPart){0};
    for (int i = next.first; i < current.first; i++) {
        FOR_EACH_PART(j) products[j] += next.normal[i] * panel[i][j];
    }
    for (int i = current.first; i < next.first; i++) {
        float factor = current.normal[i];
        FOR_EACH_PART(j) panel[i][j] -= factor * sums[j];
    }
    for (int i = MAX(current.first, next.first); i < size; i++) {
        float factor = current.normal[i], next_factor = next.normal[i];
        FOR_EACH_PART(j) products[j] += next_factor * (panel[i][j] -= factor * sums[j]);
    }
    FOR_EACH_PART(j) ((PanelPart *)result)[j] = products[j];
}

/* Find the reflection that zeroes a column of `panel` below its first row, after `current`. */
INLINE void find_normal(
    Reflection next, Panel panel, int column, Reflection current, float product, int size
) {
    float *normal = next.normal;
    double sum = 0;
    for (int i = next.first; i < size; i++) {
        normal[i] = next.first ? panel[i][column] - current.normal[i] * product : panel[i][column];
        sum += (double)normal[i] * normal[i];
    }
    double head = normal[next.first], norm = sqrt(sum);
    double scale = sum ? 1 / sqrt(norm * (norm + fabs(head))) : 0;
    for (int i = next.first; i < size; i++) normal[i] = flush_value(normal[i] * scale, MIN_BASIS_VALUE);
    normal[next.first] = (head + copysign(norm, head)) * scale;
}

/* Householder's QR of the columns of `product`, longest first. The rows of `basis` become Q's columns. */
KERNEL void orthonormalize_columns(Workspace *workspace, int size) {
    float lengths[MAX_TILE_SIZE] = {0}, *columns = workspace->product;
    float(*panel)[PANEL_WIDTH] = workspace->panel;
    int order[MAX_TILE_SIZE];
    for (int i = 0; i < size; i++) {
        for (int j = 0; j < size; j++) lengths[j] += fabsf(columns[i * size + j]);
    }
    for (int i = 0, j; i < size; order[j] = i++) {
        for (j = i; j && lengths[order[j - 1]] < lengths[i]; j--) order[j] = order[j - 1];
    }
    for (int start = 0; start < size; start += PANEL_WIDTH) {
        int width = MIN(PANEL_WIDTH, size - start);
        memset(panel, 0, size * sizeof *panel);
        for (int i = 0; i < size; i++) {
            for (int j = 0; j < width; j++) panel[i][j] = columns[i * size + order[start + j]];
        }
        float sums[PANEL_WIDTH] = {0};
        Reflection none = {NULL, size}, current = none;
        for (int k = 0; k < start + width; k++) {
            Reflection next = get_reflection(workspace, k, size);
            if (k >= start) find_normal(next, panel, k - start, current, sums[k - start], size);
            reflect_panel(panel, sums, current, next, size);
            current = next;
        }
        memset(panel, 0, size * sizeof *panel);
        for (int j = 0; j < width; j++) panel[start + j][j] = 1;
        current = none;
        for (int k = start + width - 1; k >= -1; k--) {
            Reflection next = k < 0 ? none : get_reflection(workspace, k, size);
            reflect_panel(panel, sums, current, next, size);
            current = next;
        }
        for (int j = 0; j < width; j++) {
            float *row = workspace->basis + (start + j) * size;
            for (int i = 0; i < size; i++) row[i] = flush_value(panel[i][j], MIN_BASIS_VALUE);
        }
    }
}

/* One step of the power iteration. `rotation` then leads from the old basis to the new one. */
INLINE void refresh_basis(Matrix basis, const UnalignedFloat *covariance, Workspace *workspace) {
    int size = basis.row_count;
    float trace = MIN_MOMENT, *scaled = workspace->rotation;
    for (int i = 0; i < size; i++) trace += covariance[i * size + i];
    for (int i = 0; i < size * size; i++) scaled[i] = flush_value(covariance[i] / trace, MIN_GRADIENT);
    for (int i = 0; i < size; i++) scaled[i * size + i] += COVARIANCE_DAMPING;
    multiply_matrices(workspace->product, view_matrix(scaled, size, size), transpose_matrix(basis));
    orthonormalize_columns(workspace, size);
    Matrix result = view_matrix(workspace->basis, size, size);
    multiply_matrices(workspace->rotation, result, transpose_matrix(basis));
    memcpy(basis.data, result.data, size * size * sizeof(float));
}

/* The state has both rotated moments, the covariances, and then their eigenvectors as rows. */
INLINE ptrdiff_t count_state_values(SoapTile tile) {
    int64_t left = tile.basis_sizes[0], right = tile.basis_sizes[1];
    return 2 * (tile.sizes[0] * tile.sizes[1] + left * left + right * right);
}

KERNEL void step_tile(
    UnalignedFloat *values, ptrdiff_t stride, UnalignedFloat *state, SoapTile tile,
    StepSettings settings, Workspace *workspace
) {
    int row_count = tile.sizes[0], column_count = tile.sizes[1], size = row_count * column_count;
    int left = tile.basis_sizes[0], right = tile.basis_sizes[1];
    Matrix gradient = view_matrix(workspace->gradient, row_count, column_count);
    Matrix first = view_matrix(state, row_count, column_count);
    Matrix second = view_matrix(state + size, row_count, column_count);
    UnalignedFloat *covariances[] = {state + 2 * size, state + 2 * size + left * left};
    Matrix bases[] = {
        view_matrix(covariances[1] + right * right, left, left),
        view_matrix(covariances[1] + right * right + left * left, right, right),
    };
    for (int i = 0; i < row_count; i++) {
        for (int j = 0; j < column_count; j++) {
            gradient.data[i * column_count + j] = flush_value(values[i * stride + j], MIN_GRADIENT);
        }
    }
    for (int axis = 0; axis < 2; axis++) {
        int side = bases[axis].row_count;
        if (!side) continue;
        Matrix factor = axis ? transpose_matrix(gradient) : gradient;
        multiply_matrices(workspace->product, factor, transpose_matrix(factor));
        _Pragma("GCC ivdep") for (int i = 0; i < side * side; i++) {
            update_mean(covariances[axis] + i, workspace->product[i], settings.second_decay);
        }
        /* In an outdated basis, the strongest direction leaks into all others, and its step grows. */
        refresh_basis(bases[axis], covariances[axis], workspace);
        Matrix rotation = view_matrix(workspace->rotation, side, side);
        transform_axis(first, axis, rotation, workspace);
        for (int i = 0; i < side * side; i++) {
            rotation.data[i] = flush_value(rotation.data[i], 1e-6f) * rotation.data[i];
        }
        transform_axis(second, axis, rotation, workspace);
    }
    for (int axis = 0; axis < 2; axis++) {
        if (tile.basis_sizes[axis]) transform_axis(gradient, axis, bases[axis], workspace);
    }
    apply_adam(gradient.data, first.data, second.data, size, settings);
    for (int axis = 0; axis < 2; axis++) {
        Matrix inverse = transpose_matrix(bases[axis]);
        if (tile.basis_sizes[axis]) transform_axis(gradient, axis, inverse, workspace);
    }
    for (int i = 0; i < row_count; i++) {
        memcpy(values + i * stride, gradient.data + i * column_count, column_count * sizeof(float));
    }
}

static bool is_tile_valid(SoapTile tile, ptrdiff_t size, ptrdiff_t stride, ptrdiff_t state_size) {
    for (int axis = 0; axis < 2; axis++) {
        if (tile.sizes[axis] < 1 || tile.sizes[axis] > MAX_TILE_SIZE) return false;
        if (tile.basis_sizes[axis] && tile.basis_sizes[axis] != tile.sizes[axis]) return false;
    }
    return tile.offset >= 0 && tile.offset <= size - (tile.sizes[0] - 1) * stride - tile.sizes[1] &&
           tile.state_offset >= 0 && tile.state_offset <= state_size - count_state_values(tile);
}
