/* The kernels of rows.py. */
#pragma once

#include "blocks.h"

/* The first fields of a heartbeat row. The rows of every table begin with the first two. */
typedef struct __attribute__((packed, may_alias)) {
    uint64_t incarnation;
    uint64_t version;
    uint64_t start_version;
    uint32_t start_nonce;
    int32_t position;
    int32_t round;
    int32_t model_round;
    int32_t generation;
    uint16_t loss;
    uint16_t phase;
} RowPrefix;

/* Phase.TRAINING in protocol/heartbeats.py. */
#define TRAINING_PHASE 2

typedef struct {
    Vector rows;
    double *updated_at;
    uint8_t *is_unverified;
} Table;

typedef struct {
    ptrdiff_t count;
    char *indexes;
    char *rows;
    char *ages;
} Update;

INLINE uint16_t get_index(Update update, ptrdiff_t offset) {
    return ((UnalignedInt16 *)update.indexes)[offset];
}

INLINE RowPrefix *get_row(char *rows, ptrdiff_t index, Table table) {
    return (RowPrefix *)(rows + index * table.rows.item_bytes);
}

INLINE bool is_newer(const RowPrefix *row, const RowPrefix *known) {
    return row->incarnation != known->incarnation ? row->incarnation > known->incarnation
                                                  : row->version > known->version;
}

/* Return false if an index is out of range. */
static bool gather_rows(Update update, Table table, const UnalignedInt64 *indexes, double now) {
    for (ptrdiff_t offset = 0; offset < update.count; offset++) {
        int64_t index = indexes[offset];
        if (index < 0 || index >= table.rows.size) return false;
        ((UnalignedInt16 *)update.indexes)[offset] = index;
        ((UnalignedFloat *)update.ages)[offset] = now - table.updated_at[index];
        RowPrefix *row = get_row(table.rows.data, index, table);
        memcpy(get_row(update.rows, offset, table), row, table.rows.item_bytes);
    }
    return true;
}

static bool is_routine(Table table, Update update, int own_index, bool has_start_nonce) {
    for (ptrdiff_t offset = 0; offset < update.count; offset++) {
        int index = get_index(update, offset);
        if (index >= table.rows.size) return false;
        RowPrefix *row = get_row(update.rows, offset, table);
        RowPrefix *known = get_row(table.rows.data, index, table);
        if (has_start_nonce && row->start_nonce != known->start_nonce) return false;
        if (is_newer(row, known) && (index == own_index || !known->incarnation)) return false;
    }
    return true;
}

/* Return the number of rows that changed. */
static int merge_rows(Table table, Update update, double now, double max_age) {
    int changed_count = 0;
    for (ptrdiff_t offset = 0; offset < update.count; offset++) {
        int index = get_index(update, offset);
        RowPrefix *row = get_row(update.rows, offset, table);
        RowPrefix *known = get_row(table.rows.data, index, table);
        if (is_newer(row, known)) {
            double age = ((UnalignedFloat *)update.ages)[offset];
            memcpy(known, row, table.rows.item_bytes);
            table.updated_at[index] = now - (age > 0 ? MIN(age, max_age) : 0);
            table.is_unverified[index] = true;
            changed_count++;
        }
    }
    return changed_count;
}

/* Store the indexes at which `theirs` is 0 or behind `own`, and return their number. */
static ptrdiff_t find_missing_rows(
    int64_t *indexes, const uint8_t *own, const uint8_t *theirs, ptrdiff_t size, int max_lead
) {
    ptrdiff_t count = 0;
    for (ptrdiff_t index = 0; index < size; index++) {
        indexes[count] = index;
        count += own[index] && (!theirs[index] || (uint8_t)(theirs[index] - own[index]) > max_lead);
    }
    return count;
}

/* The columns of the live rows among some indexes. `positions` has only the active rows. */
typedef struct {
    int64_t *indexes;
    int32_t *model_rounds;
    int32_t *positions;
    ptrdiff_t live_count;
    ptrdiff_t active_count;
    ptrdiff_t trained_count;
} LiveRows;

/* Return false if an index is out of range. */
static bool collect_live_rows(
    LiveRows *live, Table table, const char *is_excluded, Vector indexes, int own, double min_time
) {
    for (ptrdiff_t offset = 0; offset < indexes.size; offset++) {
        int64_t index = ((UnalignedInt64 *)indexes.data)[offset];
        if (index < 0 || index >= table.rows.size) return false;
        if (index != own && (is_excluded[index] || !(table.updated_at[index] > min_time))) continue;
        RowPrefix *row = get_row(table.rows.data, index, table);
        live->indexes[live->live_count] = index;
        live->model_rounds[live->live_count++] = row->model_round;
        live->trained_count += row->model_round != 0;
        if (row->phase >= TRAINING_PHASE) live->positions[live->active_count++] = row->position;
    }
    return true;
}

/* Return `sorted(values)[rank]`, or 0 if `rank` is out of range. A bisection of the values' range
 * takes a few vectorized passes, and at most 32 whatever peers put in their rows. */
KERNEL int32_t select_rank(const int32_t *values, ptrdiff_t count, ptrdiff_t rank) {
    if (rank < 0 || rank >= count) return 0;
    int32_t low = INT32_MAX, high = INT32_MIN;
    for (ptrdiff_t i = 0; i < count; i++) {
        low = MIN(low, values[i]);
        high = MAX(high, values[i]);
    }
    while (low < high) {
        int32_t middle = ((int64_t)low + high) >> 1, lower_count = 0;
        for (ptrdiff_t i = 0; i < count; i++) lower_count += values[i] <= middle;
        if (lower_count > rank) {
            high = middle;
        } else {
            low = middle + 1;
        }
    }
    return low;
}
