package reprise.report;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import reprise.run.Profile.Usage;

/** What the two servers themselves say of a statement's mean request, or of their whole runs. */
public record ServerUsage(Usage a, Usage b) {
  static final ServerUsage NONE = new ServerUsage(Usage.NONE, Usage.NONE);

  private static final int SHOWN_WAITS = 3;

  /** Fewer looks at sessions give no shares worth showing. */
  private static final int LEAST_SEEN = 10;

  /** One figure, in words. */
  public record Row(String what, String a, String b) {}

  /** Those that both servers offer, unless both are zero. */
  public List<Row> rows() {
    var rows = new ArrayList<Row>();
    for (String counter : Usage.COUNTERS) {
      Double ofA = a.counters().get(counter);
      Double ofB = b.counters().get(counter);
      if (ofA != null && ofB != null && ofA + ofB > 0) {
        rows.add(row(counter, ofA, ofB));
      }
    }
    if (Math.max(seen(a), seen(b)) >= LEAST_SEEN) {
      rows.add(new Row("active sessions were in", waits(a), waits(b)));
    }
    return rows;
  }

  private static Row row(String counter, double a, double b) {
    return switch (counter) {
      case Usage.MICROS -> new Row("the server's own time", Words.duration(a), Words.duration(b));
      case Usage.BUFFERS -> new Row("buffers used", number(a), number(b));
      case Usage.BUFFERS_READ -> new Row("buffers read in", number(a), number(b));
      case Usage.TEMP_BYTES -> new Row("temporary files", bytes(a), bytes(b));
      default -> new Row("WAL", bytes(a), bytes(b));
    };
  }

  private static String number(double value) {
    return String.format(Locale.ROOT, "%,.1f", value);
  }

  private static String bytes(double value) {
    return value < 1e4
        ? Words.count(Math.round(value)) + " B"
        : value < 1e6 ? number(value / 1e3) + " kB" : number(value / 1e6) + " MB";
  }

  private static long seen(Usage usage) {
    return usage.waits().values().stream().mapToLong(Long::longValue).sum();
  }

  private static String waits(Usage usage) {
    return usage.waits().isEmpty()
        ? "none seen"
        : usage.waits().entrySet().stream()
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .limit(SHOWN_WAITS)
            .map(it -> Words.visible(it.getKey()) + " " + 100 * it.getValue() / seen(usage) + "%")
            .collect(Collectors.joining(", "));
  }
}
