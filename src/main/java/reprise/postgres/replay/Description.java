package reprise.postgres.replay;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import reprise.model.Outcome;
import reprise.model.OutcomeBuilder;
import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.plan.format.Step;
import reprise.postgres.server.ResultColumns;

/** The columns of a statement's result on the test server. */
final class Description {
  /** What the server itself answers if a function returns other columns than it declared. */
  private static final String OTHER_COLUMNS = "42804";

  /** Lower OIDs are the same in every version. */
  private static final int FIRST_UNSTABLE_OID = 10_000;

  /** Empty until the server has described them. */
  List<Backend.Column> columns = List.of();

  private int names;

  void take(Frame rowDescription) {
    columns = ((Backend.RowDescription) Backend.parse(rowDescription)).columns();
    names = ResultColumns.hashOfNames(columns);
  }

  /**
   * Gives an error if a result that is no error has other names or types than production's.
   *
   * @param types the test database's OIDs for production's own types, or 0 where it has none
   */
  Optional<Outcome> judge(
      Step.Work work, Directions directions, Outcome outcome, Map<Integer, Integer> types) {
    if (!directions.hasColumns() || columns.isEmpty()) {
      return Optional.empty();
    }
    List<Integer> captured = work.call().statement().columnTypes();
    if (names != directions.columnNames || captured.size() != columns.size()) {
      String now = columns.stream().map(Backend.Column::name).collect(Collectors.joining(", "));
      return differs("its columns have other names than in production: " + now, outcome);
    }
    for (int i = 0; i < columns.size(); i++) {
      Backend.Column column = columns.get(i);
      // A parameter of a type that was made during the capture is sent with none.
      boolean inferred =
          !isBuiltIn(captured.get(i))
              && !types.containsKey(captured.get(i))
              && work.call().statement().parameterTypes().contains(captured.get(i));
      if (!inferred && !isSame(captured.get(i), column.type(), types)) {
        return differs(
            "its column %s has the type with OID %s, and had that with %s in production"
                .formatted(
                    column.name(),
                    Integer.toUnsignedString(column.type()),
                    Integer.toUnsignedString(captured.get(i))),
            outcome);
      }
    }
    return Optional.empty();
  }

  /**
   * A type that was made during the capture, or is a table's, can only be told from built-in ones.
   */
  private static boolean isSame(int captured, int actual, Map<Integer, Integer> types) {
    if (isBuiltIn(captured)) {
      return actual == captured;
    }
    int restored = types.getOrDefault(captured, 0);
    return restored == 0 ? !isBuiltIn(actual) : actual == restored;
  }

  private static boolean isBuiltIn(int oid) {
    return Integer.compareUnsigned(oid, FIRST_UNSTABLE_OID) < 0;
  }

  private static Optional<Outcome> differs(String how, Outcome outcome) {
    return Optional.of(
        OutcomeBuilder.failed(OTHER_COLUMNS, "the rows match, but " + how, outcome.micros()));
  }
}
