package reprise.report;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import org.jspecify.annotations.Nullable;

/**
 * What {@code explain} prints.
 *
 * @param undecidable whether the run found it so; null if the run has not kept enough to tell
 */
public record Explanation(@JsonUnwrapped Mismatch subject, @Nullable Boolean undecidable) {}
