/* steps.h includes this file once for each type `Real`. */

typedef Real TYPED(Value) __attribute__((aligned(1), may_alias));
#define Value TYPED(Value)
/* A constant length makes the body one vector operation, where a variable one needs a prologue. */
#define FOR_EACH_COLUMN(i, count, statement)                                 \
    do {                                                                     \
        ptrdiff_t start = 0;                                                 \
        FOR_EACH_GROUP(16, i, count, statement)                              \
        FOR_EACH_GROUP(4, i, count, statement)                               \
        for (ptrdiff_t i = start; i < (count); i++) statement;               \
    } while (0)
#define FOR_EACH_GROUP(size, i, count, statement)                            \
    for (; start + size <= (count); start += size) {                         \
        _Pragma("GCC ivdep") _Pragma("GCC unroll 1")                         \
        for (int lane = 0; lane < size; lane++) {                            \
            ptrdiff_t i = start + lane;                                      \
            statement;                                                       \
        }                                                                    \
    }
/* The usual widths get their own copy of the loop. */
#define SPECIALIZE_WIDTH(shape, statement) \
    if (shape.width == 4) statement;       \
    else if (shape.width == 1) statement;  \
    else statement

INLINE void TYPED(embed_rows)(
    Value *input, const Value *numeric, const Value *table, const UnalignedInt32 *key,
    InputShape shape
) {
    for (ptrdiff_t row = 0; row < shape.row_count; row++) {
        memcpy(input, numeric + row * shape.numeric_count, shape.numeric_count * sizeof(Real));
        input += shape.numeric_count;
        for (ptrdiff_t column = 0; column < shape.key_count; column++, input += shape.width) {
            memcpy(input, table + *key++ * shape.width, shape.width * sizeof(Real));
        }
    }
}

/* `vectors` has the inputs, the numeric values, the table and the keys. */
KERNEL void TYPED(embed_inputs)(const Vector *vectors, InputShape shape) {
    void *inputs = vectors[0].data, *numeric = vectors[1].data;
    void *table = vectors[2].data, *keys = vectors[3].data;
    SPECIALIZE_WIDTH(shape, TYPED(embed_rows)(inputs, numeric, table, keys, shape));
}

INLINE void TYPED(add_rows)(Value *table, const Value *delta, Vector keys, ptrdiff_t width) {
    for (ptrdiff_t index = 0; index < keys.size; index++, delta += width) {
        Value *row = table + ((UnalignedInt32 *)keys.data)[index] * width;
        FOR_EACH_COLUMN(i, width, row[i] += delta[i]);
    }
}

KERNEL void TYPED(add_to_table)(Vector table, Vector deltas, Vector keys, InputShape shape) {
    void *rows = table.data, *values = deltas.data;
    SPECIALIZE_WIDTH(shape, TYPED(add_rows)(rows, values, keys, shape.width));
}

KERNEL void TYPED(apply_relu)(Vector values, Vector biases) {
    const Value *bias = (void *)biases.data;
    for (ptrdiff_t offset = 0; offset < values.size; offset += biases.size) {
        Value *row = (Value *)values.data + offset;
        /* This order of the operands preserves NaN. */
        FOR_EACH_COLUMN(i, biases.size, row[i] = MAX(0, row[i] + bias[i]));
    }
}

KERNEL void TYPED(backpropagate_relu)(Vector deltas, Vector bias_gradient, Vector outputs) {
    Value *sum = (void *)bias_gradient.data;
    for (ptrdiff_t offset = 0; offset < deltas.size; offset += bias_gradient.size) {
        Value *row = (Value *)deltas.data + offset, *output = (Value *)outputs.data + offset;
        FOR_EACH_COLUMN(i, bias_gradient.size, {
            Real delta = row[i];
            row[i] = delta = output[i] > 0 ? delta : 0;
            sum[i] += delta;
        });
    }
}

#undef Value
