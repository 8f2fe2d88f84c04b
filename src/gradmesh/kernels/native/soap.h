/* SOAP (arXiv:2409.11321): Adam in the eigenbases of a tile's two gradient covariances. */
#pragma once

#include "matrices.h"
#include "update_rules.h"

#define MAX_TILE_SIZE 128
/* The reflections pass over this many columns at once, which stay in the first-level cache. */
#define PANEL_WIDTH 32
/* Products of the values that these limits keep are not subnormal. */
#define MIN_GRADIENT 1e-18f
#define MIN_BASIS_VALUE 1e-12f
/* Relative to the trace. It keeps the basis of directions without a gradient. */
#define COVARIANCE_DAMPING 1e-10f

/* A row of `plan_tiles`. `basis_sizes` has the tile's side, or 0 for a side without a basis. */
typedef struct __attribute__((packed, may_alias)) {
    int64_t offset, state_offset, sizes[2], basis_sizes[2];
} SoapTile;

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

INLINE void store_product(UnalignedFloat *output, Matrix left, Matrix right) {
    memset(output, 0, left.row_count * right.column_count * sizeof(float));
    multiply_matrices(output, left, right);
}

INLINE void transform_axis(Matrix tile, int axis, Matrix factor, Workspace *workspace) {
    if (axis) store_product(workspace->product, tile, transpose_matrix(factor));
    else store_product(workspace->product, factor, tile);
    memcpy(tile.data, workspace->product, tile.row_count * tile.column_count * sizeof(float));
}

/* Multiply the rows from `first` on by `1 - normal normal^T`. */
INLINE void reflect_panel(Panel panel, const float *normal, int first, int size) {
    float sums[PANEL_WIDTH] = {0};
    for (int i = first; i < size; i++) {
        _Pragma("GCC unroll 8") for (int j = 0; j < PANEL_WIDTH; j++) {
            sums[j] += normal[i] * panel[i][j];
        }
    }
    for (int i = first; i < size; i++) {
        float factor = normal[i];
        _Pragma("GCC unroll 8") for (int j = 0; j < PANEL_WIDTH; j++) {
            panel[i][j] -= factor * sums[j];
        }
    }
}

/* Find the reflection that zeroes a column of `panel` below row `first`. */
INLINE void find_normal(float *normal, Panel panel, int column, int first, int size) {
    double sum = 0, head = panel[first][column];
    for (int i = first; i < size; i++) sum += (double)panel[i][column] * panel[i][column];
    double norm = sqrt(sum), scale = sum ? 1 / sqrt(norm * (norm + fabs(head))) : 0;
    for (int i = first; i < size; i++) {
        normal[i] = flush_value(panel[i][column] * scale, MIN_BASIS_VALUE);
    }
    normal[first] = (head + copysign(norm, head)) * scale;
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
        for (int k = 0; k < start + width; k++) {
            float *normal = workspace->normals + k * size;
            if (k >= start) find_normal(normal, panel, k - start, k, size);
            reflect_panel(panel, normal, k, size);
        }
        memset(panel, 0, size * sizeof *panel);
        for (int j = 0; j < width; j++) panel[start + j][j] = 1;
        for (int k = start + width - 1; k >= 0; k--) {
            reflect_panel(panel, workspace->normals + k * size, k, size);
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
    store_product(workspace->product, view_matrix(scaled, size, size), transpose_matrix(basis));
    orthonormalize_columns(workspace, size);
    Matrix result = view_matrix(workspace->basis, size, size);
    store_product(workspace->rotation, result, transpose_matrix(basis));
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
        store_product(workspace->product, factor, transpose_matrix(factor));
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
