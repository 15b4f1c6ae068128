package reprise.postgres.directions;

import java.util.List;
import reprise.postgres.analysis.generated.ExecutionValues;
import reprise.postgres.raw.Exchange;

/** What a statement got in production besides its arguments. */
public final class StepInputs {
  /** What {@code now()} gives, or 0 if that is not asked. */
  public long now;

  public List<ExecutionValues.Given> given = List.of();

  public byte[] copyData = Exchange.NOTHING.sample();
}
