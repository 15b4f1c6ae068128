package reprise.faults;

import java.util.function.Consumer;
import java.util.function.LongSupplier;
import reprise.faults.check.Fact;

/** Where facts go, and the clock that times them. No planted clock jump may move that clock. */
public record Observer(LongSupplier micros, Consumer<Fact> facts) {
  public long now() {
    return micros.getAsLong();
  }

  public void record(Fact fact) {
    facts.accept(fact);
  }
}
