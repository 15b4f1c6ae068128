package reprise.postgres.order.merge;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import reprise.model.Outcome;
import reprise.model.Request;
import reprise.model.Statement;
import reprise.model.Touch;
import reprise.postgres.directions.Directions;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.Snapshot;

/** What went into the ordering pass and what came out, as lines for a person to read. */
public final class Listing {
  private Listing() {}

  /** Statements by their starts, in microseconds from the first. */
  public static List<String> ofRecords(List<Exchange> records) {
    List<Exchange> sorted =
        records.stream()
            .filter(it -> it.type == Exchange.Type.STATEMENT)
            .sorted(Comparator.comparingLong(it -> it.start))
            .toList();
    return sorted.stream().map(it -> line(it, sorted.getFirst().start)).toList();
  }

  /** Each begins with its request's ID. */
  public static List<String> ofRequests(List<Request> requests) {
    return IntStream.range(0, requests.size())
        .mapToObj(i -> (i + 1) + " " + line(requests.get(i)))
        .toList();
  }

  private static String line(Exchange it, long zero) {
    return "%d..%d s%d %s xid %d %s %s %s"
        .formatted(
            it.start - zero,
            it.end - zero,
            it.session,
            call(it.statement, it.arguments, it.outcome),
            it.xid,
            snapshot(it.before, zero),
            snapshot(it.after, zero),
            it.flags);
  }

  private static String line(Request it) {
    Directions directions = Directions.decode(it.call().context());
    return "s%d %s %s %s race %s {%s}"
        .formatted(
            it.session(),
            directions.action,
            call(it.call().statement(), it.call().arguments(), it.outcome()),
            it.check(),
            directions.race,
            it.touches().stream().map(Listing::touch).collect(joining(", ")));
  }

  private static String call(Statement statement, List<byte[]> arguments, Outcome outcome) {
    return "%s %s -> %s"
        .formatted(
            statement.text(),
            arguments.stream().map(Listing::argument).toList(),
            outcome.failed() ? outcome.sqlState() : outcome.rowCount() + " rows");
  }

  private static String argument(byte[] bytes) {
    String text = bytes == null ? "NULL" : new String(bytes, ISO_8859_1);
    return text.chars().anyMatch(Character::isISOControl) ? HexFormat.of().formatHex(bytes) : text;
  }

  private static String snapshot(Snapshot it, long zero) {
    return it == null
        ? "-"
        : "%d%s@%d".formatted(it.xmax(), Arrays.toString(it.running()), it.clock() - zero);
  }

  private static String touch(Touch it) {
    String rows =
        it.isWholeTable() ? "" : it.isRow() ? " " + it.low() : " " + it.low() + ".." + it.high();
    return it.mode() + " " + it.table() + rows;
  }
}
