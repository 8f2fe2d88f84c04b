/* The kernels of matrices.py. Every loop is vectorized across independent results and never along a
 * sum, so the vector width changes no bit. */
#pragma once

#include "groups.h"

/* Two vectors of sums for each row, and their operands, fill the 16 registers of AVX2. */
#define TILE_ROWS 6
#define TILE_COLUMNS 32
#define PANEL_DEPTH 256
#define FOR_EACH_TILE_ROW(i) _Pragma("GCC unroll 6") for (int i = 0; i < TILE_ROWS; i++)
#define FOR_EACH_TILE_COLUMN(j) _Pragma("GCC unroll 4") for (int j = 0; j < TILE_COLUMNS; j++)

typedef struct {
    UnalignedFloat *data;
    ptrdiff_t row_count, column_count, row_stride, column_stride;
} Matrix;

/* Transpose four rows of four values. */
INLINE void transpose_square(
    UnalignedFloat *target, ptrdiff_t target_stride, const UnalignedFloat *source, ptrdiff_t stride
) {
    Floats rows[GROUP_SIZE];
    FOR_EACH_MEMBER(i) rows[i] = *(const Floats *)(source + i * stride);
    _Pragma("GCC unroll 2") for (int half = 0; half < GROUP_SIZE; half += 2) {
        Floats upper = {rows[0][half], rows[1][half], rows[0][half + 1], rows[1][half + 1]};
        Floats lower = {rows[2][half], rows[3][half], rows[2][half + 1], rows[3][half + 1]};
        *(Floats *)(target + half * target_stride) = (Floats){upper[0], upper[1], lower[0], lower[1]};
        target += target_stride;
        *(Floats *)(target + half * target_stride) = (Floats){upper[2], upper[3], lower[2], lower[3]};
        target -= target_stride;
    }
}

/* Copy up to `TILE_COLUMNS` columns of `depth` rows, and pad them with zeros. */
INLINE void pack_panel(
    float (*restrict panel)[TILE_COLUMNS], Matrix matrix, ptrdiff_t row, ptrdiff_t column, int depth
) {
    const UnalignedFloat *source =
        matrix.data + row * matrix.row_stride + column * matrix.column_stride;
    int width = MIN(TILE_COLUMNS, matrix.column_count - column);
    if (width < TILE_COLUMNS) memset(panel, 0, depth * sizeof *panel);
    int k = 0;
    for (; matrix.row_stride == 1 && width == TILE_COLUMNS && k + GROUP_SIZE <= depth; k += GROUP_SIZE) {
        for (int j = 0; j < TILE_COLUMNS; j += GROUP_SIZE) {
            const UnalignedFloat *square = source + k + j * matrix.column_stride;
            transpose_square(&panel[k][j], TILE_COLUMNS, square, matrix.column_stride);
        }
    }
    for (source += k * matrix.row_stride; k < depth; k++, source += matrix.row_stride) {
        if (width == TILE_COLUMNS && matrix.column_stride == 1) {
            FOR_EACH_TILE_COLUMN(j) panel[k][j] = source[j];
        } else {
            for (int j = 0; j < width; j++) panel[k][j] = source[j * matrix.column_stride];
        }
    }
}

typedef struct {
    const UnalignedFloat **factors;
    ptrdiff_t factor_stride;
    float (*panel)[TILE_COLUMNS];
    int depth, width;
} Tile;

/* The compiler keeps the sums in registers only if their type has the processor's vector width. */
#define DEFINE_MULTIPLY_TILE(byte_count)                                                       \
    INLINE void multiply_tile_##byte_count(float (*output)[TILE_COLUMNS], Tile tile) {         \
        typedef float Lanes __attribute__((vector_size(byte_count), may_alias));               \
        for (int column = 0; column < tile.width; column += 2 * byte_count / sizeof(float)) {  \
            Lanes sums[TILE_ROWS][2];                                                          \
            FOR_EACH_TILE_ROW(i) sums[i][0] = sums[i][1] = (Lanes){0};                         \
            for (int k = 0; k < tile.depth; k++) {                                             \
                const Lanes *pair = (Lanes *)&tile.panel[k][column];                           \
                Lanes first = pair[0], second = pair[1];                                       \
                FOR_EACH_TILE_ROW(i) {                                                         \
                    float factor = tile.factors[i][k * tile.factor_stride];                    \
                    sums[i][0] += factor * first;                                              \
                    sums[i][1] += factor * second;                                             \
                }                                                                              \
            }                                                                                  \
            FOR_EACH_TILE_ROW(i) {                                                             \
                Lanes *pair = (Lanes *)&output[i][column];                                     \
                pair[0] = sums[i][0], pair[1] = sums[i][1];                                    \
            }                                                                                  \
        }                                                                                      \
    }
DEFINE_MULTIPLY_TILE(16)
DEFINE_MULTIPLY_TILE(32)
DEFINE_MULTIPLY_TILE(64)

/* Each sum adds its terms in order, in groups of `PANEL_DEPTH`. Of a matrix times its own
 * transpose, the lower left part is a copy of the upper right one. */
KERNEL void multiply_matrices(UnalignedFloat *output, Matrix left, Matrix right) {
    _Alignas(64) float panel[PANEL_DEPTH][TILE_COLUMNS];
    ptrdiff_t size = right.column_count;
    bool is_symmetric = left.data == right.data && left.row_count == size && size % GROUP_SIZE == 0 &&
                        left.row_stride == right.column_stride && left.column_stride == right.row_stride;
    for (ptrdiff_t start = 0; start < left.column_count; start += PANEL_DEPTH) {
        int depth = MIN(PANEL_DEPTH, left.column_count - start);
        for (ptrdiff_t column = 0; column < right.column_count; column += TILE_COLUMNS) {
            int width = MIN(TILE_COLUMNS, right.column_count - column);
            pack_panel(panel, right, start, column, depth);
            ptrdiff_t row_count = is_symmetric ? column + width : left.row_count;
            for (ptrdiff_t row = 0; row < row_count; row += TILE_ROWS) {
                const UnalignedFloat *factors[TILE_ROWS];
                _Alignas(64) float sums[TILE_ROWS][TILE_COLUMNS];
                FOR_EACH_TILE_ROW(i) {
                    factors[i] = left.data + MIN(row + i, left.row_count - 1) * left.row_stride +
                                 start * left.column_stride;
                }
                Tile tile = {factors, left.column_stride, panel, depth, width};
                if (VECTOR_BYTES == 64) multiply_tile_64(sums, tile);
                else if (VECTOR_BYTES == 32) multiply_tile_32(sums, tile);
                else multiply_tile_16(sums, tile);
                for (int i = 0; i < MIN(TILE_ROWS, row_count - row); i++) {
                    UnalignedFloat *target = output + (row + i) * size + column;
                    if (width == TILE_COLUMNS && !start) {
                        FOR_EACH_TILE_COLUMN(j) target[j] = sums[i][j];
                    } else {
                        for (int j = 0; j < width; j++) target[j] = (start ? target[j] : 0) + sums[i][j];
                    }
                }
            }
        }
    }
    for (ptrdiff_t row = 0; is_symmetric && row < size; row += GROUP_SIZE) {
        for (ptrdiff_t column = 0; column < row - row % TILE_COLUMNS; column += GROUP_SIZE) {
            transpose_square(output + row * size + column, size, output + column * size + row, size);
        }
    }
}

KERNEL double sum_squares(Vector values) {
    double sums[BLOCK_SIZE] = {0}, total = 0;
    for (ptrdiff_t block = 0; block < count_blocks(values.size); block++) {
        double loaded[BLOCK_SIZE];
        prefetch_block(values, block + DENSE_LOOKAHEAD);
        load_block(loaded, values, block);
        FOR_EACH_LANE(i) sums[i] += loaded[i] * loaded[i];
    }
    FOR_EACH_LANE(i) total += sums[i];
    return total;
}
