package reprise.cli;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reprise.capture.CaptureSource;
import reprise.capture.CaptureStatus;
import reprise.capture.Captures;
import reprise.capture.Gap;
import reprise.capture.Manifest;
import reprise.capture.Uncertainty;
import reprise.model.Json;
import reprise.report.Words;
import tools.jackson.databind.node.ObjectNode;

/** How the capture commands show a capture. */
final class CaptureText {
  private static final int NAMED_LOSSES = 20;

  private CaptureText() {}

  static ObjectNode json(Manifest capture) {
    CaptureSource.Closing closing = capture.closing();
    return Json.MAPPER
        .createObjectNode()
        .put("name", capture.name())
        .put("state", state(capture))
        .put("backend", capture.opening().backend())
        .put("started", time(capture.opening().wallMicros()))
        .put("stopped", closing == null ? null : time(closing.wallMicros()))
        .put("requests", capture.requests())
        .put("sessions", capture.sessions())
        .put("bytes", capture.bytes())
        .put("row_bytes", capture.rowBytes())
        .putPOJO("gaps", capture.gaps())
        .putPOJO("missing", missing(capture))
        .putPOJO("caveats", closing == null ? List.of() : closing.caveats())
        .put("placed_reads", closing == null ? 0 : closing.placedReads())
        .put("doubt", doubts(capture).stream().map(Uncertainty::detail).findFirst().orElse(null))
        .putPOJO("uncertainties", closing == null ? List.of() : closing.uncertainties());
  }

  private static List<Gap> missing(Manifest capture) {
    CaptureSource.Closing closing = capture.closing();
    return closing == null ? List.of() : closing.missing();
  }

  private static List<Uncertainty> doubts(Manifest capture) {
    CaptureSource.Closing closing = capture.closing();
    return closing == null ? List.of() : closing.with(Uncertainty.Effect.DOUBT);
  }

  static String details(Manifest capture) {
    var lines = new ArrayList<String>();
    CaptureSource.Closing closing = capture.closing();
    lines.add(headline(capture));
    lines.add("  source    " + capture.opening().backend());
    lines.add("  started   " + time(capture.opening().wallMicros()));
    if (closing != null) {
      lines.add("  stopped   " + time(closing.wallMicros()));
    }
    lines.add(
        String.format(
            Locale.ROOT,
            "  requests  %,d in %,d sessions",
            capture.requests(),
            capture.sessions()));
    lines.add(
        String.format(
            Locale.ROOT,
            "  bytes     %,d a copy, of which %,d are result rows",
            capture.bytes(),
            capture.rowBytes()));
    capture.gaps().forEach(gap -> lines.add("  gap       " + gap));
    missing(capture).forEach(gap -> lines.add("  missing   " + gap));
    doubts(capture).forEach(it -> lines.add("  doubt     " + it));
    if (closing != null) {
      closing
          .caveats()
          .forEach(
              caveat ->
                  lines.add(
                      String.format(
                          Locale.ROOT,
                          "  caveat    up to %s: %s",
                          Words.count(caveat.requests(), "request", "requests"),
                          caveat.reason())));
    }
    return String.join("\n", lines);
  }

  static ObjectNode json(CaptureStatus status) {
    ObjectNode json = json(status.capture());
    return status.capture().state() == Manifest.State.RECORDING
        ? json.put("row_changes_lost", status.rowChangesLost()).putPOJO("lag", status.lag())
        : json;
  }

  static String details(CaptureStatus status) {
    return details(status.capture())
        + lag(status).map(it -> "\n  segments  " + it).orElse("")
        + loss(status).map(it -> "\n  warning   " + it).orElse("");
  }

  private static Optional<String> lag(CaptureStatus status) {
    return Optional.ofNullable(status.lag()).map(CaptureText::lag);
  }

  private static String lag(CaptureStatus.Lag lag) {
    if (lag.withdrawn() != null) {
      return "withdrawn, so the stop will order the whole capture: " + lag.withdrawn();
    }
    return String.format(
            Locale.ROOT,
            "%,d sealed; sealing is %,d s behind, and ordering %,d s",
            lag.segments(),
            lag.sealingSeconds(),
            lag.orderingSeconds())
        + (lag.heldBy() == null
            ? ""
            : "; it waits for "
                + lag.heldBy().replaceFirst("^the session", "the open transaction of $0"))
        + (lag.delay() == null ? "" : "; " + lag.delay());
  }

  private static Optional<String> loss(CaptureStatus status) {
    return Optional.ofNullable(status.rowChangesLost())
        .map(why -> "its row changes were lost, so it cannot be sliced or mended: " + why);
  }

  static String soFar(CaptureStatus status, Pace pace) {
    Manifest capture = status.capture();
    return String.format(
        Locale.ROOT,
        "recording %s since %s: %,d requests, %,d bytes a copy%n%s%s",
        capture.name(),
        time(capture.opening().wallMicros()),
        capture.requests(),
        capture.bytes(),
        pace.text() + lag(status).map(it -> "segments: " + it + "\n").orElse(""),
        Stream.concat(
                capture.gaps().stream().map(gap -> "it has a gap " + gap), loss(status).stream())
            .map(it -> "warning: " + it + "\n")
            .collect(Collectors.joining()));
  }

  static String table(List<Manifest> captures, List<String> unfinished) {
    var lines = new ArrayList<String>();
    int width =
        captures.stream()
            .mapToInt(capture -> capture.name().length())
            .reduce("NAME".length(), Math::max);
    String row = "%-" + width + "s  %-9s  %-8s  %-20s  %13s  %9s  %15s";
    lines.add(
        captures.isEmpty()
            ? "There are no captures. Make one with 'reprise capture start NAME'."
            : String.format(
                Locale.ROOT,
                row,
                "NAME",
                "STATE",
                "SOURCE",
                "STARTED",
                "REQUESTS",
                "SESSIONS",
                "BYTES"));
    for (Manifest capture : captures) {
      lines.add(
          String.format(
              Locale.ROOT,
              row,
              capture.name(),
              state(capture),
              capture.opening().backend(),
              time(capture.opening().wallMicros()),
              String.format(Locale.ROOT, "%,d", capture.requests()),
              String.format(Locale.ROOT, "%,d", capture.sessions()),
              String.format(Locale.ROOT, "%,d", capture.bytes())));
    }
    unfinished.forEach(
        name ->
            lines.add(
                name
                    + " is being made. If its command was killed, run 'reprise capture delete "
                    + name
                    + "'."));
    return String.join("\n", lines);
  }

  static String verified(
      Manifest capture, int parts, int repaired, int fewestCopies, List<String> lost) {
    var lines = new ArrayList<String>();
    lines.add(
        lost.isEmpty()
            ? headline(capture)
            : "Capture " + capture.name() + " is damaged, and cannot be replayed.");
    lines.add(String.format(Locale.ROOT, "  checked   %,d parts", parts));
    lines.add(String.format(Locale.ROOT, "  repaired  %,d copies", repaired));
    lines.add(
        lost.isEmpty()
            ? String.format(
                Locale.ROOT, "  copies    at least %d good ones of each part", fewestCopies)
            : String.format(Locale.ROOT, "  lost      %,d parts", lost.size()));
    lost.stream().limit(NAMED_LOSSES).forEach(key -> lines.add("  no good copy is left of " + key));
    capture.gaps().forEach(gap -> lines.add("  gap       " + gap));
    return String.join("\n", lines);
  }

  private static String headline(Manifest capture) {
    return "Capture "
        + capture.name()
        + switch (capture.state()) {
          case RECORDING -> " is recording.";
          case COMPLETE ->
              missing(capture).isEmpty() ? " is complete." : " is salvaged, and can be replayed.";
          case GAP ->
              " has a gap, and cannot be planned or replayed. "
                  + Captures.salvageAdvice(capture.name());
        };
  }

  private static String state(Manifest capture) {
    return capture.state().name().toLowerCase(Locale.ROOT);
  }

  private static String time(long wallMicros) {
    return Instant.ofEpochSecond(wallMicros / 1_000_000).toString();
  }
}
