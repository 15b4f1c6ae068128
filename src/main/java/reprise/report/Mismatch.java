package reprise.report;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Request;
import reprise.plan.read.Trace;

/**
 * A request with its results and its path: a line of {@code mismatches}, or the subject of an
 * {@link Explanation}.
 *
 * @param time when production received it
 * @param name its statement's, for {@code --waive}
 * @param statement the SQL as the client sent it
 * @param shape the SQL with placeholders for its values
 * @param parameters those that were sent apart from the SQL; null is SQL's NULL
 * @param actual null if the run has no finding for the request
 * @param cause the first cause that it follows from, which may be the request itself; null in
 *     {@code explain}, which looks at no other request
 * @param command for a first cause, one that replays only the stretch that leads to it; null if the
 *     back end cannot do that
 */
public record Mismatch(
    long request,
    long session,
    @Nullable String user,
    @Nullable String application,
    @Nullable Instant time,
    String name,
    String statement,
    String shape,
    List<@Nullable String> parameters,
    Request.Check check,
    Result expected,
    @Nullable Result actual,
    List<Long> path,
    boolean fromBase,
    @Nullable Long cause,
    @Nullable String command,
    @JsonIgnore List<Trace.Hop> hops) {
  private static final int EXAMPLE_ROWS = 10;
  private static final int EXAMPLE_PARAMETERS = 50;

  /** Who sent it and when, in words. Empty if the capture does not say. */
  public String origin() {
    return Words.visible(
        Stream.of(
                user == null ? null : "user " + user,
                application == null ? null : "application " + application,
                time == null ? null : "at " + time.truncatedTo(ChronoUnit.MILLIS))
            .filter(Objects::nonNull)
            .collect(Collectors.joining(", ")));
  }

  /** As a report keeps it: with long texts cut, and few rows. */
  Mismatch asExample() {
    return new Mismatch(
        request,
        session,
        user,
        application,
        time,
        name,
        Words.cut(statement, Words.KEPT_LENGTH),
        Words.cut(shape, Words.KEPT_LENGTH),
        parameters.stream()
            .limit(EXAMPLE_PARAMETERS)
            .<@Nullable String>map(value -> value == null ? null : Words.cut(value, 200))
            .toList(),
        check,
        expected.shortened(EXAMPLE_ROWS, actual),
        actual == null ? null : actual.shortened(EXAMPLE_ROWS, expected),
        path,
        fromBase,
        cause,
        command,
        hops);
  }
}
