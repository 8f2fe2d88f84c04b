/* The kernels of matrices.py. Every loop is vectorized across independent results and never along a
 * sum, so the vector width changes no bit. */
#pragma once

#include "blocks.h"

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

/* Copy up to `TILE_COLUMNS` columns of `depth` rows, and pad them with zeros. */
INLINE void pack_panel(
    float (*restrict panel)[TILE_COLUMNS], Matrix matrix, ptrdiff_t row, ptrdiff_t column, int depth
) {
    const UnalignedFloat *source =
        matrix.data + row * matrix.row_stride + column * matrix.column_stride;
    int width = MIN(TILE_COLUMNS, matrix.column_count - column);
    if (width < TILE_COLUMNS) memset(panel, 0, depth * sizeof *panel);
    for (int k = 0; k < depth; k++, source += matrix.row_stride) {
        if (width < TILE_COLUMNS) {
            for (int j = 0; j < width; j++) panel[k][j] = source[j * matrix.column_stride];
        } else if (matrix.column_stride == 1) {
            FOR_EACH_TILE_COLUMN(j) panel[k][j] = source[j];
        } else {
            FOR_EACH_TILE_COLUMN(j) panel[k][j] = source[j * matrix.column_stride];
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

/* Each sum adds its terms in order, in groups of `PANEL_DEPTH`. `output` is zero on entry. */
KERNEL void multiply_matrices(UnalignedFloat *output, Matrix left, Matrix right) {
    _Alignas(64) float panel[PANEL_DEPTH][TILE_COLUMNS];
    for (ptrdiff_t start = 0; start < left.column_count; start += PANEL_DEPTH) {
        int depth = MIN(PANEL_DEPTH, left.column_count - start);
        for (ptrdiff_t column = 0; column < right.column_count; column += TILE_COLUMNS) {
            int width = MIN(TILE_COLUMNS, right.column_count - column);
            pack_panel(panel, right, start, column, depth);
            for (ptrdiff_t row = 0; row < left.row_count; row += TILE_ROWS) {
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
                for (int i = 0; i < MIN(TILE_ROWS, left.row_count - row); i++) {
                    UnalignedFloat *target = output + (row + i) * right.column_count + column;
                    if (width == TILE_COLUMNS) {
                        FOR_EACH_TILE_COLUMN(j) target[j] += sums[i][j];
                    } else {
                        for (int j = 0; j < width; j++) target[j] += sums[i][j];
                    }
                }
            }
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
