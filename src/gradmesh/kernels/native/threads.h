/* Splits a pass over a large vector between threads, because one core gets only a part of the
 * memory's bandwidth. The ranges depend on the size alone, so the results do not depend on the
 * number of threads. No thread outlives a call, so the process may fork. */
#pragma once

#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>

#include "blocks.h"

/* Starting a thread takes as long as a pass over about 2**17 values. */
#define MIN_SPLIT_SIZE (1 << 20)
#define RANGE_COUNT 32
/* Ranges of one-byte items then share no cache line. */
#define RANGE_ALIGNMENT 64
#define MAX_THREAD_COUNT 4

typedef void (*Task)(const Vector *vectors, const double *numbers, Range range, Totals *totals);

typedef struct {
    Task task;
    const Vector *vectors;
    const double *numbers;
    ptrdiff_t item_count;
    atomic_int next_index;
    Totals totals[RANGE_COUNT];
} Work;

static void *run_ranges(void *argument) {
    Work *work = argument;
    ptrdiff_t length = (work->item_count / RANGE_COUNT / RANGE_ALIGNMENT + 1) * RANGE_ALIGNMENT;
    for (int i; (i = work->next_index++) < RANGE_COUNT;) {
        ptrdiff_t first = MIN(i * length, work->item_count);
        Range range = {first, MIN(first + length, work->item_count)};
        work->task(work->vectors, work->numbers, range, &work->totals[i]);
    }
    return NULL;
}

static int count_threads(void) {
    cpu_set_t processors;
    if (sched_getaffinity(0, sizeof processors, &processors)) return 1;
    return MIN(CPU_COUNT(&processors), MAX_THREAD_COUNT);
}

static void add_totals(Totals *sum, const Totals *term) {
    sum->magnitude_bits = MAX(sum->magnitude_bits, term->magnitude_bits);
    sum->count += term->count;
    FOR_EACH_LANE(i) sum->fixed_sums[i] += term->fixed_sums[i];
    sum->checksum += term->checksum;
}

/* Call `task` on ranges that cover `item_count` items, which together have `size` values. */
static Totals run_task(
    Task task, const Vector *vectors, const double *numbers, ptrdiff_t item_count, ptrdiff_t size
) {
    Totals sum = {0};
    if (size < MIN_SPLIT_SIZE) {
        task(vectors, numbers, (Range){0, item_count}, &sum);
        return sum;
    }
    Work work = {task, vectors, numbers, item_count};
    pthread_t threads[MAX_THREAD_COUNT];
    int started_count = 0;
    for (int i = count_threads(); i > 1; i--) {
        started_count += pthread_create(&threads[started_count], NULL, run_ranges, &work) == 0;
    }
    run_ranges(&work);
    while (started_count) pthread_join(threads[--started_count], NULL);
    for (int i = 0; i < RANGE_COUNT; i++) add_totals(&sum, &work.totals[i]);
    return sum;
}
