package reprise.postgres.analysis.keys;

import java.util.List;

/** Which rows of a table an access can reach, as far as the text tells. */
public sealed interface RowReach {
  RowReach ANY = new Any();

  record Any() implements RowReach {}

  /** Rows by their whole primary keys. */
  record Keys(List<List<Value>> keys) implements RowReach {}

  /** The rows whose keys begin in one of some ways, and whose next column lies between bounds. */
  record Range(List<List<Value>> prefixes, Value low, Value high) implements RowReach {}

  /** A value in a statement. */
  sealed interface Value {
    Value UNKNOWN = new Unknown(false);
  }

  record Parameter(int index, ParameterUses uses) implements Value {}

  record Literal(String source) implements Value {}

  /** The next value of a sequence. */
  record Drawn(String sequence) implements Value {}

  /** One value that only the server knew. {@code exists} if a foreign key vouches for its row. */
  record Unknown(boolean exists) implements Value {}
}
