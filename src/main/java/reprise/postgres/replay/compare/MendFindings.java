package reprise.postgres.replay.compare;

import java.util.List;
import java.util.Optional;
import reprise.model.Sensitive;
import reprise.postgres.connection.Database;
import reprise.run.SliceReasons;

/** What a run's verdict says of the statements that were mended. */
public record MendFindings(Database database) {
  /**
   * A row of {@code reprise.mended}.
   *
   * @param tables those that the statement may write, in words
   * @param tested whether it ran on production's rows, and all but their open values were compared
   * @param change one that it may reach, or empty
   * @param problem why its writes could not be compared, or empty
   */
  record Mended(long request, String tables, boolean tested, String change, String problem) {}

  public Optional<String> count() {
    long mended = database.number("SELECT count(*) FROM reprise.mended");
    return Optional.of(SliceReasons.MENDED + mended + ".").filter(_ -> mended > 0);
  }

  /** Those that may reach a change, in words. */
  public Optional<String> reachingChanges() {
    return summary("change <> ''", "change")
        .map(
            it ->
                "%s of the mended statements, such as request %s, which may use %s"
                    .formatted(it.toArray()));
  }

  public Optional<String> uncompared() {
    return summary("problem <> ''", "problem")
        .map(
            it ->
                "the writes of %s of the mended statements could not be compared, such as request %s's: %s"
                    .formatted(it.get(0), it.get(1), Sensitive.of(it.get(2))));
  }

  /** Those whose rows nondeterminism picked, in words. */
  public Optional<String> untested() {
    return summary("NOT tested", "tables")
        .map(
            it ->
                "%s of the mended statements on production's rows, such as request %s, a write to %s"
                    .formatted(it.toArray()));
  }

  /** How many meet a condition, the first one's request, and its value in a column. */
  private Optional<List<String>> summary(String condition, String column) {
    return database
        .rows(
            "SELECT count(*) OVER (), request, %s FROM reprise.mended WHERE %s ORDER BY request LIMIT 1"
                .formatted(column, condition))
        .stream()
        .findFirst();
  }
}
