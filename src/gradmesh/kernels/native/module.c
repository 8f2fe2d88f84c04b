/* The Python bindings. Every length is checked here, so no argument can make a kernel overrun. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "matrices.h"
#include "folds.h"
#include "gaps.h"
#include "steps.h"
#include "sums.h"
#include "threads.h"
#include "vectors.h"
#include "zeros.h"

/* Below this size, taking the GIL back from a busy thread would cost more than the kernel. */
#define MIN_RELEASE_SIZE (1 << 18)

#define MAX_BUFFER_COUNT 10
/* A sum keeps a word for each term on the stack. */
#define MAX_TERM_COUNT 8192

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

/* `signature` has one letter for each argument: f floats, i 64-bit values, b bytes,
 * n a number. A capital letter is a writable buffer. None is an empty vector. */
static PyObject *call_function(
    Function function, const char *signature, PyObject *const *arguments, Py_ssize_t count
) {
    Py_buffer buffers[MAX_BUFFER_COUNT];
    Vector vectors[MAX_BUFFER_COUNT] = {{0}};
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

static bool is_mantissa_width(double bits) {
    return bits == 4 || bits == 8 || bits == 16 || bits == 32 || bits == 64;
}

/* Its `data` is NULL, with an exception set, unless `encoded` has the blocks of `size` values. */
static Share create_share(Vector encoded, double size, double width, Vector indexes) {
    if (size >= 0 && size < 0x1p48 && width >= 1 && width <= BLOCK_SIZE && encoded.size) {
        Share share = {(uint8_t *)encoded.data, 0, (void *)indexes.data, width};
        int bits = share.bits = share.data[0];
        share.block_count = ((ptrdiff_t)size + share.width - 1) / share.width;
        if (is_mantissa_width(bits) && share.width * bits % 8 == 0 &&
            encoded.size == count_share_bytes(share.block_count, bits, share.width) &&
            (!indexes.data || indexes.size == share.block_count)) {
            return share;
        }
    }
    const char *message = "a share of %zd bytes does not encode %zd values";
    PyErr_Format(PyExc_ValueError, message, encoded.size, (Py_ssize_t)MIN(size, 0x1p48));
    return (Share){0};
}

static PyObject *create_sketch(Totals totals) {
    if (totals.count) {
        return PyErr_Format(PyExc_ValueError, "a share has a value above 2**%d", MAX_SHARE_BITS);
    }
    Py_ssize_t byte_count = sizeof totals.fixed_sums;
    return Py_BuildValue("Ky#", (unsigned long long)totals.checksum, totals.fixed_sums, byte_count);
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

/* These tasks get a Share or a Sum as the data of their first vector. */
#define RUN_SHARE(name, argument, share, values)                            \
    run_items(                                                              \
        name##_task, (Vector[]){{(char *)&argument}, values}, numbers,      \
        share.block_count, share.block_count * share.width                  \
    )

TASK(sketch_share) { sketch_share(range, totals, *(Share *)vectors[0].data); }

BIND(sketch_share, "binnn") {
    REQUIRE(numbers[2] >= 0 && numbers[2] < 0x1p63);
    Share share = create_share(vectors[0], numbers[0], numbers[1], vectors[1]);
    share.first_index = numbers[2];
    return share.data ? create_sketch(RUN_SHARE(sketch_share, share, share, vectors[0])) : NULL;
}

TASK(encode_share) {
    encode_share(range, *(Share *)vectors[0].data, vectors[1], numbers[1], numbers[2]);
}

BIND(encode_share, "Bfnnn") {
    REQUIRE(fabs(numbers[2]) <= 1);
    Share share = create_share(vectors[0], vectors[1].size, numbers[0], (Vector){0});
    if (!share.data) return NULL;
    RUN_SHARE(encode_share, share, share, vectors[1]);
    Py_RETURN_NONE;
}

TASK(decode_values) {
    Share share = *(Share *)vectors[0].data;
    Vector target = vectors[1];
    ptrdiff_t offset = MIN(range.first * share.width, target.size);
    target.data += offset * target.item_bytes, target.size -= offset;
    decode_values(range, target, share, numbers[1]);
}

BIND(decode_values, "Fbnn") {
    Share share = create_share(vectors[1], vectors[0].size, numbers[0], (Vector){0});
    if (!share.data) return NULL;
    RUN_SHARE(decode_values, share, share, vectors[0]);
    Py_RETURN_NONE;
}

TASK(sum_shares) { sum_shares(range, totals, (Sum *)vectors[0].data); }

/* Parse (share, size, indexes, shift, first index, numerator). The caller releases two `buffers`. */
static bool parse_term(Term *term, Py_buffer *buffers, PyObject *item, int width, bool is_output) {
    const char *format = is_output ? "w*nz*iLK" : "y*nz*iLK";
    Py_ssize_t size;
    int shift;
    long long first;
    unsigned long long numerator;
    if (!PyArg_ParseTuple(item, format, buffers, &size, buffers + 1, &shift, &first, &numerator)) {
        return false;
    }
    Vector encoded = {buffers[0].buf, buffers[0].len}, indexes = {buffers[1].buf, buffers[1].len / 8};
    *term = (Term){create_share(encoded, size, width, indexes), numerator};
    term->share.shift = shift & 63, term->share.first_index = first;
    return term->share.data;
}

/* The first item of `items` is the output, whose numerator is the denominator of the others. */
static PyObject *call_sum_shares(PyObject *_, PyObject *const *arguments, Py_ssize_t count) {
    REQUIRE(count == 3 && PyList_Check(arguments[0]));
    Py_ssize_t item_count = PyList_Size(arguments[0]);
    int width = PyLong_AsLong(arguments[1]);
    double dither = PyFloat_AsDouble(arguments[2]), *numbers = NULL;
    REQUIRE(item_count >= 2 && item_count <= MAX_TERM_COUNT && fabs(dither) <= 1);
    Term *terms = PyMem_Calloc(item_count, sizeof(Term));
    Py_buffer *buffers = PyMem_Calloc(2 * item_count, sizeof(Py_buffer));
    PyObject *result = NULL;
    bool is_valid = (terms && buffers) || PyErr_NoMemory();
    for (Py_ssize_t i = 0; i < item_count && is_valid && !PyErr_Occurred(); i++) {
        is_valid = parse_term(&terms[i], &buffers[2 * i], PyList_GetItem(arguments[0], i), width, !i);
    }
    if (is_valid && !PyErr_Occurred()) {
        Sum sum = {terms[0].share, terms + 1, item_count - 1, terms[0].numerator, dither};
        Totals totals = RUN_SHARE(sum_shares, sum, sum.output, (Vector){0});
        unsigned long long rounding = totals.checksum, clipping = totals.fixed_sums[0];
        result = Py_BuildValue("dKK", from_bits(totals.magnitude_bits), rounding, clipping);
    }
    for (Py_ssize_t i = 0; buffers && i < 2 * item_count; i++) PyBuffer_Release(&buffers[i]);
    PyMem_Free(terms);
    PyMem_Free(buffers);
    return result;
}

BIND(decode_gaps, "Ib") {
    Vector indexes = vectors[0], gaps = vectors[1];
    ptrdiff_t count;
    REQUIRE(indexes.size == gaps.size);
    RUN(gaps.size, count = decode_gaps((void *)indexes.data, (void *)gaps.data, gaps.size));
    return PyLong_FromSsize_t(count);
}

BIND(encode_gaps, "Bi") {
    Vector gaps = vectors[0], indexes = vectors[1];
    ptrdiff_t count;
    RUN(indexes.size, count = encode_gaps(gaps, (void *)indexes.data, indexes.size));
    return PyLong_FromSsize_t(count);
}

TASK(scan_vector) { scan_vector(range, totals, vectors[0]); }

BIND(scan_vector, "f") {
    Totals totals = RUN_BLOCKS(scan_vector, vectors[0].size);
    return PyFloat_FromDouble(from_bits(totals.magnitude_bits));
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

/* Parse the fold, the sums, the indexes, targets and scales of the rows.
 * The result's `sums` is NULL unless they fit. */
static FoldedRows create_folded_rows(const Vector *vectors, double width) {
    Vector fold = vectors[0], sums = vectors[1], indexes = vectors[2], targets = vectors[3];
    Vector scales = vectors[4];
    bool is_valid = width >= 1 && width < 0x1p32 && fold.item_bytes == 4 && scales.item_bytes == 4 &&
                    sums.item_bytes == 8 && sums.size == FOLD_SUM_COUNT &&
                    indexes.size == scales.size && targets.size == scales.size;
    if (!is_valid) return (FoldedRows){0};
    FoldedRows rows = {
        (void *)fold.data, (void *)sums.data, (void *)scales.data,
        (void *)indexes.data, (void *)targets.data, scales.size, width
    };
    for (ptrdiff_t row = 0, count = fold.size / rows.width; row < rows.count; row++) {
        if (rows.targets[row] < 0 || rows.targets[row] >= count) return (FoldedRows){0};
    }
    return rows;
}

BIND(fold_rows, "FFiiffn") {
    FoldedRows rows = create_folded_rows(vectors, numbers[0]);
    Vector values = vectors[5];
    REQUIRE(rows.sums && values.item_bytes == 4 && values.size / rows.width == rows.count);
    const UnalignedFloat *data = (void *)values.data;
    RUN(values.size, fold_rows(rows, (Range){0, rows.count}, data, data));
    Py_RETURN_NONE;
}

BIND(fold_share, "FFiifbbnnnnn") {
    FoldedRows rows = create_folded_rows(vectors, numbers[0]);
    double start = numbers[1], size = numbers[2];
    REQUIRE(rows.sums && start >= 0 && size >= 0 && start + size <= MIN(numbers[3], numbers[4]));
    REQUIRE(size == floor(size) && rows.count == ceil(size / rows.width));
    Share share = create_share(vectors[5], numbers[3], BLOCK_SIZE, (Vector){0}), model = {0};
    if (vectors[6].data) model = create_share(vectors[6], numbers[4], BLOCK_SIZE, (Vector){0});
    if (PyErr_Occurred()) return NULL;
    float *buffer = PyMem_Calloc(2 * count_buffered_rows(rows.width) * rows.width, sizeof(float));
    if (!buffer) return PyErr_NoMemory();
    RUN(size, fold_share(rows, share, model, start, size, buffer));
    PyMem_Free(buffer);
    Py_RETURN_NONE;
}

BIND(fold_table, "FFiifbinnnnn") {
    FoldedRows listed = create_folded_rows(vectors, numbers[0]);
    Vector indexes = vectors[6];
    REQUIRE(listed.sums && numbers[2] >= 0 && numbers[3] >= 1);
    REQUIRE(numbers[2] + numbers[3] <= vectors[0].size / listed.width);
    Share share = create_share(vectors[5], indexes.size * numbers[0], numbers[1], (Vector){0});
    if (!share.data) return NULL;
    REQUIRE(listed.width % share.width == 0);
    OtherRows others = {numbers[2], numbers[3], numbers[4]};
    float *buffer = PyMem_Calloc(count_buffered_rows(listed.width) * listed.width, sizeof(float));
    if (!buffer) return PyErr_NoMemory();
    RUN(indexes.size * listed.width, fold_table(listed, others, share, indexes, buffer));
    PyMem_Free(buffer);
    Py_RETURN_NONE;
}

BIND(sum_squares, "f") {
    double sum;
    RUN(vectors[0].size, sum = sum_squares(vectors[0]));
    return PyFloat_FromDouble(sum);
}

/* libsodium's crypto_sign_open. It moves the message to `output` if the signature is valid. */
typedef int (*OpenMessage)(
    char *output, unsigned long long *output_size, const char *signed_message,
    unsigned long long signed_size, const char *public_key
);

/* A record has a public key of 32 bytes, a signature and a message. The number is the address of
 * an OpenMessage. It overwrites `records`. */
BIND(verify_signatures, "BBin") {
    Vector results = vectors[0], records = vectors[1];
    const int64_t *ends = (void *)vectors[2].data;
    OpenMessage open_message = (OpenMessage)(uintptr_t)numbers[0];
    REQUIRE(vectors[2].size == results.size);
    for (ptrdiff_t i = 0; i < results.size; i++) {
        REQUIRE(ends[i] >= (i ? ends[i - 1] : 0) && ends[i] <= records.size);
    }
    Py_BEGIN_ALLOW_THREADS
    for (ptrdiff_t i = 0, start = 0; i < results.size; start = ends[i++]) {
        char *key = records.data + start;
        ptrdiff_t size = ends[i] - start - 32;
        results.data[i] = size > 0 && open_message(key + 32, NULL, key + 32, size, key) == 0;
    }
    Py_END_ALLOW_THREADS
    Py_RETURN_NONE;
}

#include "update_bindings.h"

#define METHOD(name) {#name, (PyCFunction)(void (*)(void))call_##name, METH_FASTCALL, NULL}

static PyMethodDef methods[] = {
    METHOD(add_sketches),
    METHOD(add_to_table),
    METHOD(apply_rule),
    METHOD(step_rows),
    METHOD(step_tiles),
    METHOD(subtract_values),
    METHOD(apply_relu),
    METHOD(backpropagate_relu),
    METHOD(compute_residuals),
    METHOD(embed_inputs),
    METHOD(encode_share),
    METHOD(gather_words),
    METHOD(mark_words),
    METHOD(scan_vector),
    METHOD(scatter_words),
    METHOD(sketch_share),
    METHOD(sum_shares),
    METHOD(decode_values),
    METHOD(decode_gaps),
    METHOD(encode_gaps),
    METHOD(split_rows),
    METHOD(multiply_matrices),
    METHOD(sum_squares),
    METHOD(verify_signatures),
    METHOD(fold_rows),
    METHOD(fold_share),
    METHOD(fold_table),
    METHOD(find_basis),
    METHOD(add_band_products),
    {NULL},
};

static struct PyModuleDef module = {PyModuleDef_HEAD_INIT, "_native", NULL, 0, methods};

PyMODINIT_FUNC PyInit__native(void) { return PyModuleDef_Init(&module); }
