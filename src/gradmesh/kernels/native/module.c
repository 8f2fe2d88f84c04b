/* The Python bindings. Every length is checked here, so no argument can make a kernel overrun. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "deltas.h"
#include "matrices.h"
#include "bands.h"
#include "residues.h"
#include "rows.h"
#include "scores.h"
#include "shares.h"
#include "steps.h"
#include "threads.h"
#include "vectors.h"
#include "zeros.h"

/* Below this size, taking the GIL back from a busy thread would cost more than the kernel. */
#define MIN_RELEASE_SIZE (1 << 18)

#define RUN(size, statement)                                                          \
    do {                                                                              \
        PyThreadState *saved = (size) >= MIN_RELEASE_SIZE ? PyEval_SaveThread() : NULL; \
        statement;                                                                    \
        if (saved) PyEval_RestoreThread(saved);                                       \
    } while (0)
#define REQUIRE(condition) \
    if (!(condition)) return PyErr_Format(PyExc_ValueError, "expected %s", #condition)

/* Receives the buffer arguments as vectors, and the numeric ones as doubles. */
typedef PyObject *(*Function)(const Vector *vectors, const double *numbers);

/* `signature` has one letter for each argument: f floats, i 64-bit values, b bytes, r records,
 * n a number, S a support. A capital letter is a writable buffer. None is an empty vector. */
static PyObject *call_function(
    Function function, const char *signature, PyObject *const *arguments, Py_ssize_t count
) {
    Py_buffer buffers[MAX_BUFFER_COUNT];
    Vector vectors[SUPPORT_INDEX + 1] = {{0}};
    double numbers[MAX_BUFFER_COUNT];
    int buffer_count = 0, vector_count = 0, number_count = 0;
    REQUIRE(count == (Py_ssize_t)strlen(signature));
    for (int i = 0; i < count && !PyErr_Occurred(); i++) {
        char kind = signature[i] | ('a' - 'A');
        int flags = PyBUF_ND | (kind == signature[i] ? 0 : PyBUF_WRITABLE);
        Py_buffer *buffer = &buffers[buffer_count];
        if (kind == 'n') {
            numbers[number_count++] = PyFloat_AsDouble(arguments[i]);
        } else if (arguments[i] == Py_None) {
            vector_count++;
        } else if (PyObject_GetBuffer(arguments[i], buffer, flags) == 0) {
            Py_ssize_t item_bytes = kind == 'b' ? 1 : kind == 'f' && buffer->itemsize == 4 ? 4 : 8;
            if (kind == 'r') item_bytes = MAX(buffer->itemsize, 1);
            if (kind == 's') item_bytes = 1, vector_count = SUPPORT_INDEX;
            vectors[vector_count++] = (Vector){buffer->buf, buffer->len / item_bytes, item_bytes};
            buffer_count++;
            if (buffer->itemsize != item_bytes) {
                PyErr_Format(PyExc_TypeError, "argument %d needs %zd-byte items", i, item_bytes);
            }
        }
    }
    PyObject *result = PyErr_Occurred() ? NULL : function(vectors, numbers);
    while (buffer_count) PyBuffer_Release(&buffers[--buffer_count]);
    return result;
}

#define BIND(name, signature)                                                                \
    static PyObject *run_##name(const Vector *vectors, const double *numbers);               \
    static PyObject *call_##name(PyObject *_, PyObject *const *arguments, Py_ssize_t count) { \
        return call_function(run_##name, signature, arguments, count);                       \
    }                                                                                        \
    static PyObject *run_##name(const Vector *vectors, const double *numbers)

#define TASK(name)                                                                      \
    static void name##_task(                                                            \
        const Vector *vectors, const double *numbers, Range range, Totals *totals       \
    )

/* Run a task on `item_count` items with `size` values in all, without the GIL if that pays. */
static Totals run_items(
    Task task, const Vector *vectors, const double *numbers, ptrdiff_t item_count, ptrdiff_t size
) {
    Totals totals;
    RUN(size, totals = run_task(task, vectors, numbers, item_count, size));
    return totals;
}

#define RUN_ITEMS(name, item_count, size) run_items(name##_task, vectors, numbers, item_count, size)
#define RUN_BLOCKS(name, size) RUN_ITEMS(name, count_blocks(size), size)

static bool is_small_width(double bits) { return bits == 4 || bits == 8; }

static bool is_mantissa_width(double bits) {
    return is_small_width(bits) || bits == 16 || bits == 64;
}

static bool is_projection_size(double size) { return size >= 1 && size <= BLOCK_SIZE; }

static Share create_share(Vector encoded, Py_ssize_t size, const double *factors) {
    return (Share){(uint8_t *)encoded.data, size / BLOCK_SIZE, factors[0], factors[1]};
}

static bool check_share(Vector encoded, Py_ssize_t size) {
    if (size >= 0 && size % BLOCK_SIZE == 0 && encoded.size && is_mantissa_width(encoded.data[0]) &&
        encoded.size == count_share_bytes(size / BLOCK_SIZE, encoded.data[0])) {
        return true;
    }
    const char *message = "a share of %zd bytes does not encode %zd values";
    PyErr_Format(PyExc_ValueError, message, encoded.size, size);
    return false;
}

static PyObject *create_sketch(Totals totals, int projection_size) {
    if (totals.count) {
        return PyErr_Format(PyExc_ValueError, "a share has a value above 2**%d", MAX_SHARE_BITS);
    }
    uint64_t projection[BLOCK_SIZE + 1];
    memcpy(projection, totals.fixed_sums, sizeof totals.fixed_sums);
    projection[projection_size] = totals.weight;
    Py_ssize_t byte_count = (projection_size + 1) * sizeof *projection;
    return Py_BuildValue("Ky#", (unsigned long long)totals.checksum, projection, byte_count);
}

TASK(sketch_vector) {
    Share share = {NULL, vectors[0].size / BLOCK_SIZE};
    compute_sketch(range, totals, numbers[0], share, vectors[0]);
}

BIND(sketch_vector, "in") {
    REQUIRE(vectors[0].size % BLOCK_SIZE == 0 && is_projection_size(numbers[0]));
    return create_sketch(RUN_BLOCKS(sketch_vector, vectors[0].size), numbers[0]);
}

BIND(add_sketches, "bbn") {
    uint64_t sums[BLOCK_SIZE + 1], sign = (int64_t)numbers[0];
    Py_ssize_t byte_count = vectors[0].size;
    REQUIRE(vectors[1].size == byte_count && byte_count % 8 == 0);
    REQUIRE(byte_count <= (Py_ssize_t)sizeof sums);
    UnalignedInt64 *left = (void *)vectors[0].data, *right = (void *)vectors[1].data;
    for (int i = 0; i < byte_count / 8; i++) sums[i] = left[i] + sign * right[i];
    return PyBytes_FromStringAndSize((char *)sums, byte_count);
}

BIND(fold_sketch, "b") {
    uint64_t sum = 0;
    UnalignedInt64 *values = (void *)vectors[0].data;
    for (Py_ssize_t i = 0; i < vectors[0].size / 8; i++) {
        sum += (generate_integer(5, i) | 1) * values[i];
    }
    return PyLong_FromUnsignedLongLong(sum);
}

TASK(sketch_share) {
    Share share = create_share(vectors[0], numbers[0], numbers + 1);
    compute_sketch(range, totals, numbers[3], share, (Vector){0});
}

BIND(sketch_share, "bnnnn") {
    REQUIRE(is_projection_size(numbers[3]));
    if (!check_share(vectors[0], numbers[0])) return NULL;
    return create_sketch(RUN_BLOCKS(sketch_share, numbers[0]), numbers[3]);
}

TASK(add_share) {
    add_share(range, totals, vectors[0], create_share(vectors[1], vectors[0].size, numbers));
}

BIND(add_share, "IbnnS") {
    if (!check_share(vectors[1], vectors[0].size)) return NULL;
    return PyLong_FromUnsignedLongLong(RUN_BLOCKS(add_share, vectors[0].size).used_bits);
}

TASK(add_scaled_share) {
    Share share = create_share(vectors[1], vectors[0].size, (double[]){numbers[0], 0});
    add_scaled_share(range, totals, vectors[0], share, numbers[1], numbers[2]);
}

BIND(add_scaled_share, "Ibnnn") {
    REQUIRE(numbers[1] >= 0 && numbers[1] + 1 <= numbers[2] && numbers[2] < 0x1p18);
    if (!check_share(vectors[1], vectors[0].size)) return NULL;
    Totals totals = RUN_BLOCKS(add_scaled_share, vectors[0].size);
    unsigned long long used_bits = totals.used_bits, checksum = totals.checksum;
    return Py_BuildValue("KK", used_bits, checksum);
}

TASK(encode_share) {
    uint8_t *share = (uint8_t *)vectors[0].data;
    encode_share(range, share, vectors[1], vectors[2], numbers[0], numbers[1], numbers[2]);
}

BIND(encode_share, "BfinnnS") {
    Vector share = vectors[0], values = vectors[1], balance = vectors[2];
    double bits = numbers[1];
    REQUIRE(is_mantissa_width(bits) && values.size % BLOCK_SIZE == 0);
    REQUIRE(!balance.data || balance.size == values.size);
    REQUIRE(share.size == count_share_bytes(values.size / BLOCK_SIZE, bits));
    share.data[0] = bits;
    RUN_BLOCKS(encode_share, values.size);
    Py_RETURN_NONE;
}

TASK(convert_balance) { convert_balance(range, vectors[0], vectors[1]); }

BIND(convert_balance, "FiS") {
    Vector output = vectors[0], balance = vectors[1];
    REQUIRE(balance.size >= count_blocks(output.size) * BLOCK_SIZE);
    RUN_BLOCKS(convert_balance, output.size);
    Py_RETURN_NONE;
}

TASK(summarize_vector) { summarize_vector(range, totals, numbers[0], vectors[0], vectors[1]); }

BIND(summarize_vector, "ffnS") {
    Vector values = vectors[0], reference = vectors[1];
    REQUIRE(is_projection_size(numbers[0]) && (!reference.data || reference.size == values.size));
    Totals totals = RUN_BLOCKS(summarize_vector, values.size);
    double magnitude = from_bits(totals.magnitude_bits);
    Py_ssize_t byte_count = (Py_ssize_t)numbers[0] * sizeof(double);
    return Py_BuildValue("ddy#", magnitude, totals.squared_norm, totals.signed_sums, byte_count);
}

TASK(scan_vector) { scan_vector(range, totals, vectors[0]); }

BIND(scan_vector, "fS") {
    Totals totals = RUN_BLOCKS(scan_vector, vectors[0].size);
    return PyFloat_FromDouble(from_bits(totals.magnitude_bits));
}

TASK(clear_vector) { clear_vector(range, vectors[0]); }

BIND(clear_vector, "FS") {
    RUN_BLOCKS(clear_vector, vectors[0].size);
    Py_RETURN_NONE;
}

TASK(add_difference) {
    add_difference(range, vectors[0], vectors[1], vectors[2], vectors[3], numbers[0]);
}

BIND(add_difference, "FfffnS") {
    Py_ssize_t size = vectors[0].size;
    REQUIRE(vectors[1].size == size && vectors[2].size == size && vectors[3].size == size);
    RUN_BLOCKS(add_difference, size);
    Py_RETURN_NONE;
}

TASK(encode_delta) {
    encode_delta(range, (uint8_t *)vectors[0].data, vectors[1], vectors[2], vectors[3]);
}

BIND(encode_delta, "BFffS") {
    Vector delta = vectors[0], output = vectors[1], target = vectors[2], base = vectors[3];
    REQUIRE(target.size == output.size && base.size == output.size);
    REQUIRE(delta.size == count_delta_bytes(output.size));
    RUN_BLOCKS(encode_delta, output.size);
    Py_RETURN_NONE;
}

TASK(apply_delta) { apply_delta(range, vectors[0], (uint8_t *)vectors[1].data); }

BIND(apply_delta, "Fb") {
    Vector values = vectors[0], delta = vectors[1];
    REQUIRE(delta.size == count_delta_bytes(values.size));
    RUN_BLOCKS(apply_delta, values.size);
    Py_RETURN_NONE;
}

TASK(encode_residues) {
    uint8_t *residues = (uint8_t *)vectors[0].data, *exponents = (uint8_t *)vectors[2].data;
    encode_residues(range, residues, vectors[1], exponents, numbers[0]);
}

BIND(encode_residues, "BfbnS") {
    Vector residues = vectors[0], model = vectors[1], exponents = vectors[2];
    REQUIRE(is_small_width(numbers[0]) && exponents.size == count_groups(model.size));
    REQUIRE(residues.size == count_residue_bytes(model.size, numbers[0]));
    RUN_BLOCKS(encode_residues, model.size);
    Py_RETURN_NONE;
}

TASK(decode_residues) {
    uint8_t *distances = (uint8_t *)vectors[1].data, *residues = (uint8_t *)vectors[2].data;
    decode_residues(range, vectors[0], distances, residues, vectors[3], numbers[0]);
}

BIND(decode_residues, "FBbfnS") {
    Vector output = vectors[0], distances = vectors[1], residues = vectors[2], own = vectors[3];
    REQUIRE(is_small_width(numbers[0]) && output.size == own.size);
    REQUIRE(residues.size == count_residue_bytes(own.size, numbers[0]));
    REQUIRE(distances.size == count_groups(own.size));
    RUN_BLOCKS(decode_residues, own.size);
    Py_RETURN_NONE;
}

TASK(mark_words) { mark_words(range, totals, vectors[0], (void *)vectors[1].data); }

BIND(mark_words, "Bb") {
    Vector bitmap = vectors[0], data = vectors[1];
    REQUIRE(data.size == bitmap.size * LINE_BYTES);
    return PyLong_FromSsize_t(RUN_ITEMS(mark_words, bitmap.size, data.size).count);
}

static bool is_packed_size(Vector packed, Vector data, Vector bitmap) {
    return data.size == bitmap.size * LINE_BYTES &&
           packed.size == 8 * count_marks(bitmap, bitmap.size);
}

TASK(gather_words) {
    gather_words(range, (void *)vectors[0].data, (void *)vectors[1].data, vectors[2]);
}

BIND(gather_words, "Bbb") {
    Vector packed = vectors[0], data = vectors[1], bitmap = vectors[2];
    REQUIRE(is_packed_size(packed, data, bitmap));
    RUN_ITEMS(gather_words, bitmap.size, data.size);
    Py_RETURN_NONE;
}

TASK(scatter_words) {
    scatter_words(range, (void *)vectors[0].data, (void *)vectors[1].data, vectors[2]);
}

BIND(scatter_words, "Bbb") {
    Vector data = vectors[0], packed = vectors[1], bitmap = vectors[2];
    REQUIRE(is_packed_size(packed, data, bitmap));
    RUN_ITEMS(scatter_words, bitmap.size, data.size);
    Py_RETURN_NONE;
}

TASK(mark_rows) { mark_rows(range, vectors[0], vectors[1], numbers[0]); }

BIND(mark_rows, "BfnS") {
    Vector flags = vectors[0], values = vectors[1];
    REQUIRE(flags.size > 0 && values.size > 0 && values.size % flags.size == 0);
    REQUIRE(numbers[0] >= 0 && numbers[0] < 0x1p53);
    RUN_ITEMS(mark_rows, flags.size, values.size);
    Py_RETURN_NONE;
}

TASK(copy_rows) { copy_rows(range, vectors[0].data, vectors[1], vectors[2], numbers[0]); }

BIND(copy_rows, "FFin") {
    Vector table = vectors[0], rows = vectors[1], indexes = vectors[2];
    REQUIRE(indexes.size && rows.size && rows.size % indexes.size == 0);
    REQUIRE(table.item_bytes == rows.item_bytes);
    uint64_t row_count = table.size / (rows.size / indexes.size);
    for (Py_ssize_t i = 0; i < indexes.size; i++) {
        REQUIRE((uint64_t)((UnalignedInt64 *)indexes.data)[i] < row_count);
    }
    RUN_ITEMS(copy_rows, indexes.size, rows.size);
    Py_RETURN_NONE;
}

BIND(gather_rows, "riin") {
    Table table = {vectors[0], (double *)vectors[1].data};
    Py_ssize_t count = vectors[2].size, rows_bytes = count * table.rows.item_bytes;
    REQUIRE(vectors[1].size == table.rows.size);
    char *data = PyMem_Malloc(rows_bytes + 6 * count);
    if (!data) return PyErr_NoMemory();
    Update update = {count, data + rows_bytes + 4 * count, data, data + rows_bytes};
    PyObject *result =
        gather_rows(update, table, (UnalignedInt64 *)vectors[2].data, numbers[0])
            ? Py_BuildValue(
                  "y#y#y#", update.indexes, 2 * count, data, rows_bytes, update.ages, 4 * count
              )
            : PyErr_Format(PyExc_IndexError, "expected indexes below %zd", table.rows.size);
    PyMem_Free(data);
    return result;
}

BIND(merge_routine_rows, "RIBbbbnnnn") {
    Table table = {vectors[0], (double *)vectors[1].data, (uint8_t *)vectors[2].data};
    Update update = {vectors[3].size / 2, vectors[3].data, vectors[4].data, vectors[5].data};
    REQUIRE(table.rows.item_bytes >= (Py_ssize_t)sizeof(RowPrefix));
    REQUIRE(vectors[1].size == table.rows.size && vectors[2].size == table.rows.size);
    bool is_valid = update.count && vectors[3].size == 2 * update.count &&
                    vectors[4].size == table.rows.item_bytes * update.count &&
                    vectors[5].size == 4 * update.count &&
                    is_routine(table, update, numbers[0], numbers[3]);
    return PyLong_FromLong(is_valid ? merge_rows(table, update, numbers[1], numbers[2]) : -1);
}

/* `numbers` has the norm, the smallest component, the ratio and the owner's column. */
static bool parse_scale(Scale *scale, Vector references, const double *numbers) {
    *scale = (Scale){(UnalignedDouble *)references.data, references.size / BLOCK_SIZE, numbers[3],
                     numbers[0], numbers[1], numbers[2]};
    return references.size % BLOCK_SIZE == 0 && scale->count <= MAX_REFERENCE_COUNT;
}

BIND(compute_score, "innnnf") {
    Scale scale;
    double values[BLOCK_SIZE];
    REQUIRE(parse_scale(&scale, vectors[0], numbers) && vectors[1].size == BLOCK_SIZE);
    load_block(values, vectors[1], 0);
    return PyFloat_FromDouble(compute_score(scale, values));
}

BIND(fit_change, "innnnffn") {
    Scale scale;
    double total[BLOCK_SIZE], change[BLOCK_SIZE];
    REQUIRE(parse_scale(&scale, vectors[0], numbers));
    REQUIRE(vectors[1].size == BLOCK_SIZE && vectors[2].size == BLOCK_SIZE);
    load_block(total, vectors[1], 0);
    load_block(change, vectors[2], 0);
    return PyFloat_FromDouble(fit_change(scale, total, change, numbers[4]));
}

BIND(project_share, "bnn") {
    double projection[BLOCK_SIZE];
    REQUIRE(numbers[1] >= 0 && numbers[1] < 0x1p53);
    if (!check_share(vectors[0], numbers[0])) return NULL;
    Share share = create_share(vectors[0], numbers[0], (double[]){1, 0});
    RUN(share.block_count * BLOCK_SIZE, project_share(projection, share, numbers[1]));
    return PyBytes_FromStringAndSize((char *)projection, sizeof projection);
}

BIND(find_missing_rows, "bbn") {
    Vector own = vectors[0], theirs = vectors[1];
    REQUIRE(own.size == theirs.size);
    int64_t *indexes = PyMem_Malloc(own.size * sizeof *indexes);
    if (!indexes) return PyErr_NoMemory();
    Py_ssize_t count = find_missing_rows(
        indexes, (uint8_t *)own.data, (uint8_t *)theirs.data, own.size, numbers[0]
    );
    PyObject *result = PyBytes_FromStringAndSize((char *)indexes, count * sizeof *indexes);
    PyMem_Free(indexes);
    return result;
}

BIND(summarize_live_rows, "ribinnn") {
    Table table = {vectors[0], (double *)vectors[1].data};
    Py_ssize_t size = vectors[3].size, liar_count = numbers[2];
    REQUIRE(table.rows.item_bytes >= (Py_ssize_t)sizeof(RowPrefix));
    REQUIRE(vectors[1].size == table.rows.size && vectors[2].size == table.rows.size);
    int64_t *data = PyMem_Malloc(2 * size * sizeof *data);
    if (!data) return PyErr_NoMemory();
    LiveRows live = {data, (int32_t *)(data + size), (int32_t *)(data + size) + size};
    PyObject *result;
    if (collect_live_rows(&live, table, vectors[2].data, vectors[3], numbers[0], numbers[1])) {
        Py_ssize_t active_count = live.active_count, live_count = live.live_count;
        Py_ssize_t recent_rank = live_count - 1 - MAX(liar_count, live.trained_count / 10);
        result = Py_BuildValue(
            "y#niii",
            (char *)live.indexes,
            live_count * (Py_ssize_t)sizeof *data,
            active_count,
            select_rank(live.positions, active_count, (active_count - 1) / 2),
            select_rank(live.positions, active_count, active_count - 1 - liar_count),
            select_rank(live.model_rounds, live_count, recent_rank)
        );
    } else {
        result = PyErr_Format(PyExc_IndexError, "expected indexes below %zd", table.rows.size);
    }
    PyMem_Free(data);
    return result;
}

/* Optional vectors are ignored. `sizes_match` also requires equal lengths. */
static bool have_one_type(const Vector *vectors, int count, bool sizes_match) {
    for (int i = 1; i < count; i++) {
        if (!vectors[i].data) continue;
        if (vectors[i].item_bytes != vectors[0].item_bytes) return false;
        if (sizes_match && vectors[i].size != vectors[0].size) return false;
    }
    return true;
}

BIND(embed_inputs, "Ffffnn") {
    Vector inputs = vectors[0], numeric = vectors[1], table = vectors[2], keys = vectors[3];
    REQUIRE(numbers[0] >= 1 && numbers[0] <= inputs.size && numbers[1] >= 1 && numbers[1] < 0x1p24);
    Py_ssize_t count = numbers[0], width = numbers[1];
    InputShape shape = {count, numeric.size / count, keys.size / count, width};
    REQUIRE(have_one_type(vectors, 3, false) && keys.item_bytes == 4);
    REQUIRE(inputs.size == count * (shape.numeric_count + shape.key_count * width));
    REQUIRE(are_keys_in_range(keys, table.size / width));
    RUN(inputs.size, CALL_TYPED(inputs, embed_inputs, vectors, shape));
    Py_RETURN_NONE;
}

BIND(add_to_table, "Fff") {
    Vector table = vectors[0], deltas = vectors[1], keys = vectors[2];
    REQUIRE(have_one_type(vectors, 2, false) && keys.item_bytes == 4);
    REQUIRE(keys.size && deltas.size && deltas.size % keys.size == 0);
    InputShape shape = {.width = deltas.size / keys.size};
    REQUIRE(are_keys_in_range(keys, table.size / shape.width));
    RUN(deltas.size, CALL_TYPED(table, add_to_table, table, deltas, keys, shape));
    Py_RETURN_NONE;
}

BIND(apply_relu, "Ff") {
    Vector values = vectors[0], bias = vectors[1];
    REQUIRE(have_one_type(vectors, 2, false) && bias.size && values.size % bias.size == 0);
    RUN(values.size, CALL_TYPED(values, apply_relu, values, bias));
    Py_RETURN_NONE;
}

BIND(backpropagate_relu, "FFf") {
    Vector deltas = vectors[0], sums = vectors[1], outputs = vectors[2];
    REQUIRE(have_one_type(vectors, 3, false) && outputs.size == deltas.size);
    REQUIRE(sums.size && deltas.size % sums.size == 0);
    RUN(deltas.size, CALL_TYPED(deltas, backpropagate_relu, deltas, sums, outputs));
    Py_RETURN_NONE;
}

BIND(compute_residuals, "Fff") {
    double loss;
    REQUIRE(vectors[1].size == vectors[0].size && vectors[2].size == vectors[0].size);
    RUN(vectors[0].size, loss = compute_residuals(vectors[0], vectors[1], vectors[2]));
    return PyFloat_FromDouble(loss);
}

BIND(correct_gradient, "FFFfn") {
    bool is_finite;
    REQUIRE(vectors[1].data && vectors[2].data && vectors[3].data);
    REQUIRE(have_one_type(vectors, 4, true));
    RUN(vectors[0].size, is_finite = CALL_TYPED(vectors[0], correct_gradient, vectors, numbers[0]));
    return PyBool_FromLong(is_finite);
}

BIND(apply_moments, "FFFffnnnn") {
    UpdateRule rule = {numbers[0], numbers[1], numbers[2], numbers[3]};
    REQUIRE(vectors[1].data && vectors[3].data && have_one_type(vectors, 5, true));
    RUN(vectors[0].size, CALL_TYPED(vectors[0], apply_moments, vectors, rule));
    Py_RETURN_NONE;
}

BIND(split_rows, "FFFfi") {
    Vector rows = vectors[3], order = vectors[4];
    Py_ssize_t count = vectors[2].size;
    REQUIRE(count && rows.item_bytes == 4);
    uint64_t row_count = rows.size / (vectors[0].size / count + vectors[1].size / count + 1);
    REQUIRE(vectors[0].size % count == 0 && vectors[1].size % count == 0);
    REQUIRE(count == (order.data ? order.size : (Py_ssize_t)row_count));
    for (Py_ssize_t i = 0; i < order.size; i++) {
        REQUIRE((uint64_t)((UnalignedInt64 *)order.data)[i] < row_count);
    }
    RUN(vectors[0].size, split_rows(vectors, rows, order));
    Py_RETURN_NONE;
}

static Matrix create_matrix(Vector values, ptrdiff_t rows, ptrdiff_t columns, bool is_transposed) {
    void *data = values.data;
    return (Matrix){data, rows, columns, is_transposed ? 1 : columns, is_transposed ? rows : 1};
}

BIND(multiply_matrices, "Fnfnfn") {
    Vector output = vectors[0], left = vectors[1], right = vectors[2];
    REQUIRE(output.item_bytes == 4 && left.item_bytes == 4 && right.item_bytes == 4);
    REQUIRE(numbers[0] >= 1 && numbers[0] <= output.size);
    ptrdiff_t rows = numbers[0], columns = output.size / rows, depth = left.size / rows;
    REQUIRE(right.size / columns == depth);
    Matrix first = create_matrix(left, rows, depth, numbers[1]);
    Matrix second = create_matrix(right, depth, columns, numbers[2]);
    RUN(output.size / 8.0 * depth, multiply_matrices((void *)output.data, first, second));
    Py_RETURN_NONE;
}

BIND(decompose_symmetric, "Fn") {
    REQUIRE(vectors[0].item_bytes == 8 && (uintptr_t)vectors[0].data % 8 == 0);
    REQUIRE(numbers[0] >= 0 && numbers[0] <= INT16_MAX);
    ptrdiff_t size = numbers[0];
    REQUIRE(vectors[0].size == (2 * size + 3) * size);
    RUN(size * size * size, decompose_symmetric((double *)vectors[0].data, size));
    Py_RETURN_NONE;
}

TASK(blend_vectors) { blend_vectors(range, vectors[0], vectors[1], vectors[2], numbers[0]); }

BIND(blend_vectors, "Fffn") {
    REQUIRE(vectors[0].size == vectors[1].size && vectors[0].size == vectors[2].size);
    RUN_BLOCKS(blend_vectors, vectors[0].size);
    Py_RETURN_NONE;
}

BIND(decode_floats, "Fbnniff") {
    Vector output = vectors[0], offsets = vectors[2], scales = vectors[3], model = vectors[4];
    double size = numbers[0], start = numbers[1];
    REQUIRE(output.item_bytes == 4 && start >= 0 && start + output.size <= size && size < 0x1p48);
    REQUIRE(model.item_bytes == 4 && model.size == output.size);
    REQUIRE(scales.item_bytes == 4 && scales.size == offsets.size);
    if (!check_share(vectors[1], size)) return NULL;
    Share share = {.data = (uint8_t *)vectors[1].data, .block_count = size / BLOCK_SIZE};
    float product = decode_floats((void *)output.data, share, start, model);
    for (ptrdiff_t i = 0; i < offsets.size; i++) {
        int64_t offset = ((UnalignedInt64 *)offsets.data)[i];
        REQUIRE(offset >= 0 && offset < output.size);
        ((UnalignedFloat *)output.data)[offset] *= ((UnalignedFloat *)scales.data)[i];
    }
    return PyFloat_FromDouble(product);
}

/* Its count is 0 unless `values` has `count` matrices, whose rows fit the optional `basis`. */
static MatrixStack create_stack(Vector basis, Vector values, ptrdiff_t count) {
    ptrdiff_t width = basis.data ? basis.size / (2 * BASIS_SIZE) : 1;
    bool is_valid = count > 0 && width && values.item_bytes == 4;
    if (!is_valid || values.size / count % width) return (MatrixStack){0};
    return (MatrixStack){(void *)values.data, count, values.size / count, width};
}

BIND(find_basis, "Ffn") {
    REQUIRE(vectors[0].data && numbers[0] >= 1 && numbers[0] <= vectors[1].size);
    MatrixStack stack = create_stack(vectors[0], vectors[1], numbers[0]);
    REQUIRE(stack.count);
    RUN(vectors[1].size, find_basis((void *)vectors[0].data, stack));
    Py_RETURN_NONE;
}

BIND(add_band_products, "ffF") {
    MatrixStack stack = create_stack(vectors[0], vectors[1], vectors[2].size / (2 * BAND_COUNT));
    REQUIRE(stack.count && vectors[2].item_bytes == 8);
    const UnalignedFloat *basis = (void *)vectors[0].data;
    RUN(vectors[1].size, add_band_products((void *)vectors[2].data, stack, basis));
    Py_RETURN_NONE;
}

BIND(sum_squares, "f") {
    double sum;
    RUN(vectors[0].size, sum = sum_squares(vectors[0]));
    return PyFloat_FromDouble(sum);
}

#define METHOD(name) {#name, (PyCFunction)(void (*)(void))call_##name, METH_FASTCALL, NULL}

static PyMethodDef methods[] = {
    METHOD(add_difference),
    METHOD(add_scaled_share),
    METHOD(add_share),
    METHOD(add_sketches),
    METHOD(add_to_table),
    METHOD(apply_delta),
    METHOD(apply_moments),
    METHOD(apply_relu),
    METHOD(backpropagate_relu),
    METHOD(compute_residuals),
    METHOD(clear_vector),
    METHOD(compute_score),
    METHOD(convert_balance),
    METHOD(copy_rows),
    METHOD(correct_gradient),
    METHOD(decode_residues),
    METHOD(embed_inputs),
    METHOD(encode_delta),
    METHOD(encode_residues),
    METHOD(encode_share),
    METHOD(find_missing_rows),
    METHOD(fit_change),
    METHOD(fold_sketch),
    METHOD(gather_rows),
    METHOD(gather_words),
    METHOD(mark_rows),
    METHOD(mark_words),
    METHOD(merge_routine_rows),
    METHOD(project_share),
    METHOD(scan_vector),
    METHOD(scatter_words),
    METHOD(sketch_share),
    METHOD(sketch_vector),
    METHOD(split_rows),
    METHOD(summarize_live_rows),
    METHOD(summarize_vector),
    METHOD(multiply_matrices),
    METHOD(decompose_symmetric),
    METHOD(sum_squares),
    METHOD(blend_vectors),
    METHOD(decode_floats),
    METHOD(find_basis),
    METHOD(add_band_products),
    {NULL},
};

static struct PyModuleDef module = {PyModuleDef_HEAD_INIT, "_native", NULL, 0, methods};

PyMODINIT_FUNC PyInit__native(void) { return PyModuleDef_Init(&module); }
