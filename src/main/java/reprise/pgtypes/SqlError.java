package reprise.pgtypes;

/** An error that a client gets with its SQLSTATE. */
public final class SqlError extends RuntimeException {
  public static final String PROTOCOL_VIOLATION = "08P01";
  public static final String NOT_SUPPORTED = "0A000";
  public static final String STRING_TOO_LONG = "22001";
  public static final String OUT_OF_RANGE = "22003";
  public static final String INVALID_DATETIME = "22007";
  public static final String DATETIME_OVERFLOW = "22008";
  public static final String DIVISION_BY_ZERO = "22012";
  public static final String INVALID_ENCODING = "22021";
  public static final String INVALID_VALUE = "22023";
  public static final String INVALID_TEXT = "22P02";
  public static final String INVALID_BINARY = "22P03";
  public static final String BAD_COPY_DATA = "22P04";
  public static final String NOT_NULL_VIOLATION = "23502";
  public static final String UNIQUE_VIOLATION = "23505";
  public static final String SERIALIZATION_FAILURE = "40001";
  public static final String SYNTAX = "42601";
  public static final String DUPLICATE_COLUMN = "42701";
  public static final String AMBIGUOUS_COLUMN = "42702";
  public static final String UNDEFINED_COLUMN = "42703";

  public static final String AMBIGUOUS_FUNCTION = "42725";
  public static final String GROUPING = "42803";
  public static final String TYPE_MISMATCH = "42804";
  public static final String WRONG_OBJECT_TYPE = "42809";
  public static final String UNDEFINED_FUNCTION = "42883";
  public static final String UNDEFINED_TABLE = "42P01";
  public static final String UNDEFINED_PARAMETER = "42P02";
  public static final String DUPLICATE_TABLE = "42P07";
  public static final String INVALID_COLUMN_REFERENCE = "42P10";
  public static final String INVALID_TABLE_DEFINITION = "42P16";
  public static final String OUT_OF_MEMORY = "53200";
  public static final String LIMIT_EXCEEDED = "54000";
  public static final String TOO_COMPLEX = "54001";

  public final String sqlState;

  public SqlError(String sqlState, String message) {
    super(message, null, false, false);
    this.sqlState = sqlState;
  }

  public static SqlError unsupported(String construct) {
    return new SqlError(NOT_SUPPORTED, construct + " is not supported");
  }

  /** Never null, unlike {@link #getMessage}. */
  public String message() {
    return String.valueOf(getMessage());
  }
}
