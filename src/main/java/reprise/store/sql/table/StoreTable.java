package reprise.store.sql.table;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.pgtypes.PgType;
import reprise.pgtypes.SqlError;
import reprise.pgtypes.Utf8;
import reprise.store.kv.Counters;

/**
 * A table's definition, and the stored form of its rows: for each column, whether it has a value
 * and then the value. The padding of char(n) is stored as a count.
 *
 * @param key the primary key's columns. If there are none, a row's key is a hidden row ID.
 */
public record StoreTable(String name, List<Column> columns, List<Integer> key) implements Relation {
  public static final int MAX_ROW_BYTES = 16 << 20;

  /** The column's index, or -1. */
  public int indexOf(String column) {
    for (int i = 0; i < columns.size(); i++) {
      if (columns.get(i).name().equals(column)) {
        return i;
      }
    }
    return -1;
  }

  public int require(String column) {
    int index = indexOf(column);
    if (index < 0) {
      throw new SqlError(
          SqlError.UNDEFINED_COLUMN,
          "column \"" + column + "\" of relation \"" + name + "\" does not exist");
    }
    return index;
  }

  /** The indexes of columns that must each be named once. */
  public List<Integer> requireDistinct(List<String> names) {
    List<Integer> indexes = names.stream().map(this::require).toList();
    for (int i = 0; i < indexes.size(); i++) {
      if (indexes.indexOf(indexes.get(i)) < i) {
        throw new SqlError(
            SqlError.DUPLICATE_COLUMN, "column \"" + names.get(i) + "\" specified more than once");
      }
    }
    return indexes;
  }

  public PgType type(int column) {
    return columns.get(column).declared().type();
  }

  /** The counter of its hidden row IDs. */
  public String rowIdCounter() {
    return Counters.ofRowIds(name);
  }

  /** Whether none of the row's key columns is null. */
  public boolean hasKey(@Nullable Object[] row) {
    for (int column : key) {
      if (row[column] == null) {
        return false;
      }
    }
    return true;
  }

  public void checkNotNull(@Nullable Object[] row) {
    for (int i = 0; i < row.length; i++) {
      if (row[i] == null && columns.get(i).notNull()) {
        throw new SqlError(
            SqlError.NOT_NULL_VIOLATION,
            "null value in column \"%s\" of relation \"%s\" violates not-null constraint"
                .formatted(columns.get(i).name(), name));
      }
    }
  }

  public SqlError duplicateKey() {
    return new SqlError(
        SqlError.UNIQUE_VIOLATION,
        "duplicate key value violates unique constraint \"" + name + "_pkey\"");
  }

  public byte[] encode(@Nullable Object[] row) {
    var out = new ByteWriter();
    for (int i = 0; i < row.length; i++) {
      Object value = row[i];
      PgType type = type(i);
      out.bool(value != null);
      switch (value) {
        case null -> {}
        case Long number -> out.signed(number);
        case Boolean truth -> out.bool(truth);
        case BigDecimal number ->
            out.varint(number.scale()).bytes(number.unscaledValue().toByteArray());
        case byte[] padded when type == PgType.BPCHAR -> {
          int spaces = Math.min(padded.length - Utf8.trimmedLength(padded), 0xFF);
          out.int8(spaces).varint(padded.length - spaces).raw(padded, 0, padded.length - spaces);
        }
        default -> out.bytes((byte[]) value);
      }
      if (out.size() > MAX_ROW_BYTES) {
        throw tooLarge();
      }
    }
    return out.toArray();
  }

  public @Nullable Object[] decode(byte[] stored) {
    var in = new ByteReader(stored);
    @Nullable Object[] row = new Object[columns.size()];
    for (int i = 0; i < row.length; i++) {
      if (in.bool()) {
        row[i] =
            switch (type(i)) {
              case BOOL -> in.bool();
              case INT2, INT4, INT8, TIMESTAMP, TIMESTAMPTZ -> in.signed();
              case NUMERIC -> numeric(in.smallVarint(), in.bytes());
              case BPCHAR -> Utf8.pad(in.int8(), in.bytes());
              case VARCHAR, TEXT, BYTEA, UNKNOWN -> in.bytes();
            };
      }
    }
    return row;
  }

  public static SqlError tooLarge() {
    return new SqlError(SqlError.LIMIT_EXCEEDED, "a row or a value is larger than 16 MiB");
  }

  private static BigDecimal numeric(int scale, byte[] unscaled) {
    return new BigDecimal(new BigInteger(unscaled), scale);
  }
}
