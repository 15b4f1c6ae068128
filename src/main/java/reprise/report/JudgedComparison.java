package reprise.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.math.BigDecimal;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import reprise.run.RunResult.Verdict;

/**
 * A comparison with the one verdict that its exit code, text, JSON and page all give.
 *
 * @param threshold the slowdown that is allowed, in percent, or null if none was given
 */
public record JudgedComparison(@JsonUnwrapped Comparison comparison, @Nullable Double threshold) {
  @JsonProperty
  public Verdict verdict() {
    return comparison.verdict(Objects.requireNonNullElse(threshold, 0.0));
  }

  public int exitCode() {
    return threshold == null ? 0 : verdict().exitCode;
  }

  public String heading() {
    return switch (verdict()) {
      case REGRESSIONS -> "slower";
      case CONSISTENT -> "no slower";
      default -> "inconclusive";
    };
  }

  /** Empty without a threshold. */
  public String allowance() {
    return threshold == null
        ? ""
        : "With a slowdown of up to %s%% allowed: %s."
            .formatted(
                BigDecimal.valueOf(threshold).stripTrailingZeros().toPlainString(), heading());
  }

  /** For the terminal, without a final newline. */
  public String text() {
    return (TerminalText.of(comparison) + "\n" + allowance()).stripTrailing();
  }
}
