package reprise.report;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import reprise.model.Sensitive;
import tools.jackson.databind.JsonNode;

/**
 * The live page of a cluster. It leaves out the fields that may quote a client: the request that a
 * replay waits for, and the session that holds sealing back.
 *
 * @param status what {@code status --json} prints
 */
public record StatusPage(JsonNode status, Instant time) {
  public String html() {
    return HtmlPage.render("status.jte", this);
  }

  /** What needs somebody's attention. */
  public List<String> problems() {
    if (status.has("error")) {
      return List.of(text(status, "error"));
    }
    var problems = new ArrayList<String>();
    for (JsonNode node : status.path("nodes")) {
      if (!text(node, "state").equals("running")) {
        problems.add(text(node, "name") + " is " + text(node, "state") + ".");
      }
    }
    if (!status.has("recording")) {
      problems.add("The nodes cannot tell whether a capture is recording.");
    }
    JsonNode capture = status.path("recording");
    for (JsonNode gap : capture.path("gaps")) {
      problems.add(
          "The capture has a gap from %s: %s".formatted(text(gap, "from"), text(gap, "cause")));
    }
    if (capture.hasNonNull("row_changes_lost")) {
      problems.add("The capture has lost its row changes: " + text(capture, "row_changes_lost"));
    }
    if (capture.path("lag").hasNonNull("withdrawn")) {
      problems.add(
          "The stop will order the whole capture: " + text(capture.path("lag"), "withdrawn"));
    }
    if (status.path("replay").path("mismatches").asLong(0) > 0) {
      problems.add("The replay has found mismatches.");
    }
    return problems;
  }

  /** Whether the replay is of the capture that is recording. */
  public boolean follows() {
    return status.hasNonNull("recording")
        && text(status.path("recording"), "name").equals(text(status.path("replay"), "capture"));
  }

  /** The recorded requests that the follower has yet to replay. The two are counted apart. */
  public String behind() {
    long recorded = status.path("recording").path("requests").asLong(0);
    return number(Math.max(0, recorded - status.path("replay").path("replayed").asLong(0)));
  }

  public static String text(JsonNode parent, String field) {
    return parent.hasNonNull(field)
        ? Words.visible(Sensitive.hidden(parent.path(field).asString()))
        : "";
  }

  public static String count(JsonNode parent, String field) {
    return parent.hasNonNull(field) ? number(parent.path(field).asLong()) : "–";
  }

  public static String span(JsonNode parent, String field) {
    if (!parent.hasNonNull(field) || parent.path(field).asLong() < 0) {
      return "–";
    }
    var span = Duration.ofSeconds(parent.path(field).asLong());
    return span.toHours() > 0
        ? number(span.toHours()) + " h " + span.toMinutesPart() + " min"
        : number(span.toSeconds()) + " s";
  }

  private static String number(long value) {
    return String.format(Locale.ROOT, "%,d", value);
  }
}
