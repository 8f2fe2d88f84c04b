/* The bindings of update_rules.py. module.c includes this file after its macros. */
#pragma once

#include <stdlib.h>

#include "soap.h"

/* A value of a tile costs at least as much as this many values of a pass. */
#define TILE_COST_FACTOR 32
#define ROW_COST_FACTOR 4

static bool have_float_items(const Vector *vectors, int count) {
    for (int i = 0; i < count; i++) {
        if (vectors[i].data && vectors[i].item_bytes != sizeof(float)) return false;
    }
    return true;
}

static StepSettings read_step_settings(Vector vector) {
    StepSettings settings;
    memcpy(&settings, vector.data, sizeof settings);
    return settings;
}

TASK(apply_rule) {
    apply_rule(range, numbers[0], vectors[0], (void *)vectors[1].data, read_step_settings(vectors[2]));
}

BIND(apply_rule, "FFfn") {
    REQUIRE(have_float_items(vectors, 3) && vectors[2].size == sizeof(StepSettings) / sizeof(float));
    REQUIRE(numbers[0] == MOMENTUM_RULE || numbers[0] == ADAM_RULE || numbers[0] == TABLE_ADAM_RULE);
    REQUIRE(vectors[1].size == (numbers[0] == MOMENTUM_RULE ? 1 : 2) * vectors[0].size);
    RUN_ITEMS(apply_rule, vectors[0].size, 2 * vectors[0].size);
    Py_RETURN_NONE;
}

/* Each tile counts as `RANGE_ALIGNMENT` items. `count` has the failed allocations. */
TASK(step_tiles) {
    Workspace *workspace = aligned_alloc(64, sizeof(Workspace));
    totals->count = !workspace;
    for (ptrdiff_t i = range.first; workspace && i < range.end; i += RANGE_ALIGNMENT) {
        SoapTile tile = ((SoapTile *)vectors[3].data)[i / RANGE_ALIGNMENT];
        UnalignedFloat *values = (UnalignedFloat *)vectors[0].data + tile.offset;
        UnalignedFloat *state = (UnalignedFloat *)vectors[1].data + tile.state_offset;
        step_tile(values, numbers[0], state, tile, read_step_settings(vectors[2]), workspace);
    }
    free(workspace);
}

BIND(step_tiles, "FFfin") {
    ptrdiff_t size = vectors[0].size, count = vectors[3].size / (sizeof(SoapTile) / sizeof(int64_t));
    REQUIRE(have_float_items(vectors, 3) && vectors[2].size == sizeof(StepSettings) / sizeof(float));
    REQUIRE(numbers[0] >= 1 && numbers[0] <= size);
    for (ptrdiff_t i = 0; i < count; i++) {
        REQUIRE(is_tile_valid(((SoapTile *)vectors[3].data)[i], size, numbers[0], vectors[1].size));
    }
    Totals totals = RUN_ITEMS(step_tiles, count * RANGE_ALIGNMENT, TILE_COST_FACTOR * size);
    return totals.count ? PyErr_NoMemory() : Py_NewRef(Py_None);
}

TASK(subtract_values) { subtract_values(range, (void *)vectors[0].data, (void *)vectors[1].data); }

BIND(subtract_values, "Ff") {
    REQUIRE(have_float_items(vectors, 2) && vectors[0].size == vectors[1].size);
    RUN_ITEMS(subtract_values, vectors[0].size, vectors[0].size);
    Py_RETURN_NONE;
}

/* The numbers are the settings, and the block width and the scale of the optional share. Its rows
 * are decoded into the first-level cache. `count` has the failed allocations. */
TASK(step_rows) {
    ptrdiff_t width = vectors[0].size / (vectors[2].size / 2);
    void *values = vectors[0].data, *weighted_steps = vectors[1].data, *states = vectors[2].data;
    SparseTable table = {values, weighted_steps, states, width};
    RowSettings settings = {numbers[0], numbers[1], numbers[2], numbers[3], numbers[4], numbers[5]};
    Vector indexes = vectors[4];
    if (!vectors[5].data) {
        UnalignedFloat *gradients = (void *)vectors[3].data;
        step_rows(range, table, indexes, gradients ? gradients + range.first * width : NULL, settings);
        return;
    }
    Share share = create_share(vectors[5], indexes.size * width, numbers[6], (Vector){0});
    ptrdiff_t step = count_buffered_rows(width);
    float *buffer = malloc(step * width * sizeof(float));
    totals->count = !buffer;
    for (ptrdiff_t first = range.first; buffer && first < range.end; first += step) {
        Range rows = {first, MIN(first + step, range.end)};
        decode_rows(buffer, rows, width, share, numbers[7]);
        step_rows(rows, table, indexes, buffer, settings);
    }
    free(buffer);
}

BIND(step_rows, "FFFfibnnnnnnnn") {
    Vector table = vectors[0], weighted_steps = vectors[1], gradients = vectors[3];
    ptrdiff_t row_count = vectors[2].size / 2, count = vectors[4].size;
    REQUIRE(have_float_items(vectors, 4) && row_count && table.size % row_count == 0);
    REQUIRE(!weighted_steps.data || weighted_steps.size == table.size);
    REQUIRE(are_rows_ascending(vectors[4], row_count) && numbers[0] >= 0 && numbers[0] < 0x1p32);
    ptrdiff_t width = table.size / row_count;
    REQUIRE(!gradients.data || gradients.size == count * width);
    if (vectors[5].data) {
        Share share = create_share(vectors[5], count * width, numbers[6], (Vector){0});
        if (!share.data) return NULL;
        REQUIRE(width && width % share.width == 0);
    }
    Totals totals = RUN_ITEMS(step_rows, count, ROW_COST_FACTOR * count * width);
    return totals.count ? PyErr_NoMemory() : Py_NewRef(Py_None);
}
