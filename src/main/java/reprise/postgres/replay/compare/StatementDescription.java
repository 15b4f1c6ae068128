package reprise.postgres.replay.compare;

import static reprise.postgres.result.ResultColumns.NO_MODIFIER;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import reprise.model.Outcome;
import reprise.model.OutcomeBuilder;
import reprise.model.Statement;
import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.postgres.directions.Directions;
import reprise.postgres.replay.execute.ReplayAttempt;
import reprise.postgres.result.ResultColumns;

/** A statement's parameters, and the columns of its result, on the test server. */
public final class StatementDescription {
  /** What the server itself answers if a function returns other columns than it declared. */
  private static final String OTHER_COLUMNS = "42804";

  /** Lower OIDs are the same in every version. */
  private static final int FIRST_UNSTABLE_OID = 10_000;

  /** Empty until the server has described them. */
  public List<Backend.Column> columns = List.of();

  List<Integer> parameters = List.of();

  /** Whether the server has said which types it would infer, and how those differ. */
  public boolean inferred;

  Optional<String> otherInference = Optional.empty();

  private int names;

  /** {@code kept} has 0 for a type that the test database lacks. */
  void takeInferred(List<Integer> types, List<Integer> kept) {
    inferred = true;
    otherInference =
        IntStream.range(0, Math.min(types.size(), kept.size()))
            .filter(i -> kept.get(i) != 0 && !kept.get(i).equals(types.get(i)))
            .boxed()
            .findFirst()
            .flatMap(i -> otherType("parameter $" + (i + 1), types.get(i), kept.get(i)))
            .map(how -> "if it is prepared afresh, " + how + ", maybe under an earlier schema");
  }

  public void take(Frame rowDescription) {
    columns = ((Backend.RowDescription) Backend.parse(rowDescription)).columns();
    names = ResultColumns.hashOfNames(columns);
  }

  /**
   * Says how it differs from production's.
   *
   * @param text as {@link reprise.postgres.replay.execute.ReplayShape#meaning} gives it
   */
  Optional<String> contrast(
      Statement captured, Directions directions, ReplayAttempt.Ticket ticket, String text) {
    Optional<String> how = contrastParameters(captured, directions, ticket.types());
    if (how.isPresent() || !directions.hasColumns() || columns.isEmpty()) {
      return how;
    }
    how = contrastColumns(captured, directions, ticket.types());
    return how.isPresent() || directions.isFromEarlierFormat()
        ? how
        : contrastModifiers(directions.described.modifiers, ticket, text);
  }

  /** The error that stands for such a difference. */
  static Outcome differs(String how, Outcome outcome) {
    return OutcomeBuilder.failed(OTHER_COLUMNS, "the rows match, but " + how, outcome.micros());
  }

  /** {@code types} has the test database's OIDs for production's own, or 0 where it has none. */
  private Optional<String> contrastParameters(
      Statement captured, Directions directions, Map<Integer, Integer> types) {
    List<Integer> described = directions.described.parameters;
    List<Integer> declared = captured.parameterTypes();
    for (int i = 0; i < Math.min(described.size(), parameters.size()); i++) {
      boolean inferred = i >= declared.size() || declared.get(i) == 0;
      if (inferred && !isSame(described.get(i), parameters.get(i), types)) {
        return otherType("parameter $" + (i + 1), parameters.get(i), described.get(i));
      }
    }
    return Optional.empty();
  }

  private Optional<String> contrastColumns(
      Statement statement, Directions directions, Map<Integer, Integer> types) {
    List<Integer> captured = statement.columnTypes();
    if (names != directions.described.columnNames || captured.size() != columns.size()) {
      String now = columns.stream().map(Backend.Column::name).collect(Collectors.joining(", "));
      return Optional.of("its columns have other names than in production: " + now);
    }
    for (int i = 0; i < columns.size(); i++) {
      Backend.Column column = columns.get(i);
      // A parameter of a type that was made during the capture is sent with none.
      boolean inferred =
          !isBuiltIn(captured.get(i))
              && !types.containsKey(captured.get(i))
              && statement.parameterTypes().contains(captured.get(i));
      if (!inferred && !isSame(captured.get(i), column.type(), types)) {
        return otherType("column " + column.name(), column.type(), captured.get(i));
      }
    }
    return Optional.empty();
  }

  /**
   * A plan that folds an expression such as CASE gives it the modifier of what is left. So a
   * computed column's, or the lack of one, counts only if the statement uses a change.
   */
  private Optional<String> contrastModifiers(
      List<Integer> captured, ReplayAttempt.Ticket ticket, String text) {
    for (int i = 0; i < columns.size(); i++) {
      Backend.Column column = columns.get(i);
      int before = captured.isEmpty() ? NO_MODIFIER : captured.get(i);
      int now = column.modifier();
      boolean declared = column.table() != 0 && before != NO_MODIFIER && now != NO_MODIFIER;
      if (before != now && (declared || ticket.isChangedCodeIn(text))) {
        return Optional.of(
            "its column %s has another length or precision: the type modifier is %d, and was %d in production"
                .formatted(column.name(), now, before));
      }
    }
    return Optional.empty();
  }

  private static Optional<String> otherType(String what, int actual, int captured) {
    return Optional.of(
        "its %s has the type with OID %s, and had that with %s in production"
            .formatted(what, Integer.toUnsignedString(actual), Integer.toUnsignedString(captured)));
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
}
