package reprise.report;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.List;

/**
 * The undecidable requests of one statement.
 *
 * @param name what {@code --accept} knows it by, or empty for all that the run did not count apart
 * @param examples one for each way in which they differ from production, earliest first
 */
public record UndecidableStatement(
    String name,
    String statement,
    boolean accepted,
    long count,
    long firstRequest,
    List<Example> examples) {

  /**
   * The first of {@code count} requests that differ in their errors, their row counts, or neither.
   *
   * @param difference how this one's results differ, in words that hold no value
   */
  public record Example(long count, String difference, @JsonUnwrapped Mismatch request) {
    public String caption() {
      return Words.count(count, "request", "requests")
          + " like request "
          + request.request()
          + ": "
          + difference;
    }
  }

  public String title() {
    return (name.isEmpty() ? "unnamed" : name) + (accepted ? ", accepted" : ", not accepted");
  }
}
