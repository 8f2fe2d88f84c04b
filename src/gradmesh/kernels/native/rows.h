/* The kernels of rows.py. */
#pragma once

#include "blocks.h"

/* The first fields of a heartbeat row. */
typedef struct __attribute__((packed, may_alias)) {
    uint64_t incarnation;
    uint64_t version;
    uint64_t start_version;
    uint32_t start_nonce;
} RowPrefix;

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

static bool is_routine(Table table, Update update, int own_index) {
    for (ptrdiff_t offset = 0; offset < update.count; offset++) {
        int index = get_index(update, offset);
        if (index >= table.rows.size) return false;
        RowPrefix *row = get_row(update.rows, offset, table);
        RowPrefix *known = get_row(table.rows.data, index, table);
        if (row->start_nonce != known->start_nonce) return false;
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
