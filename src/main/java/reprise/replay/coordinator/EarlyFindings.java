package reprise.replay.coordinator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Outcome;
import reprise.model.Request;
import reprise.plan.build.GrowingPlan;
import reprise.run.Finding;
import reprise.run.StatementName;
import reprise.sqltext.Skeleton;

/** Prints a following run's mismatches as they are found, with no values. */
public final class EarlyFindings {
  private static final Logger LOG = LoggerFactory.getLogger(EarlyFindings.class);

  /** One broken statement may fail a million times. It must hide no other, and slow no run. */
  private static final int LINES_OF_A_STATEMENT = 3;

  private static final int MOST_STATEMENTS = 1000;
  private static final int READ_AT_ONCE = 256;
  private static final int KEPT_CHARS = 160;

  private final GrowingPlan plan;
  private final Map<StatementName, Integer> lines = new HashMap<>();
  private final TreeMap<Long, Outcome> untold = new TreeMap<>();
  private boolean reading;

  public EarlyFindings(GrowingPlan plan) {
    this.plan = plan;
  }

  public void tell(List<Finding> findings) {
    int stride = Math.ceilDiv(findings.size(), READ_AT_ONCE);
    for (int i = 0; i < findings.size() && untold.size() < READ_AT_ONCE; i += stride) {
      untold.put(findings.get(i).request(), findings.get(i).actual());
    }
    if (!reading && !untold.isEmpty() && lines.size() < MOST_STATEMENTS) {
      reading = true;
      List<Map.Entry<Long, Outcome>> batch = List.copyOf(new TreeMap<>(untold).entrySet());
      untold.clear();
      plan.requests(batch.stream().map(Map.Entry::getKey).toList())
          .whenComplete(
              (requests, error) -> {
                reading = false;
                for (int i = 0; error == null && i < batch.size(); i++) {
                  print(batch.get(i).getKey(), requests.get(i), batch.get(i).getValue());
                }
              });
    }
  }

  private void print(long id, Request request, Outcome actual) {
    String label = request.call().statement().label();
    var name = StatementName.of(label);
    int told = lines.merge(name, 1, (a, b) -> Math.min(a + b, LINES_OF_A_STATEMENT + 1));
    if (told <= LINES_OF_A_STATEMENT) {
      String text = String.join(" ", Skeleton.of(label));
      LOG.warn(
          "provisional mismatch: request {} {}: {} {}{}",
          id,
          difference(request.outcome(), actual),
          name,
          text.length() > KEPT_CHARS ? text.substring(0, KEPT_CHARS) + "..." : text,
          told == LINES_OF_A_STATEMENT ? " (its further mismatches are only counted)" : "");
    }
  }

  private static String difference(Outcome expected, Outcome actual) {
    return brief(expected).equals(brief(actual))
        ? "gave other values than in production"
        : "gave " + brief(actual) + ", and in production " + brief(expected);
  }

  private static String brief(Outcome outcome) {
    return outcome.failed()
        ? "error " + outcome.sqlState()
        : outcome.rowCount() + (outcome.rowCount() == 1 ? " row" : " rows");
  }
}
