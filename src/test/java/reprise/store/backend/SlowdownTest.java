package reprise.store.backend;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.model.Touch;
import reprise.runtime.Env;
import reprise.sim.Simulation;
import reprise.store.backend.replay.Slowdown;
import reprise.store.kv.PlantedFault;
import reprise.store.kv.StoreSnapshot;

class SlowdownTest {
  private final Simulation sim = new Simulation(1);
  private final Env env = sim.client("loop");

  @ParameterizedTest
  @ValueSource(longs = {200, 20_000})
  void aPlantedSlowdownDelaysOneTableByItsShare(long micros) {
    var nanos = new long[2];
    for (int i = 0; i < 400; i++) {
      nanos[i % 2] += time(i % 2 == 0 ? "t" : "slowed", micros);
    }
    assertThat((double) nanos[1] / nanos[0]).isBetween(1.35, 1.65);
  }

  private long time(String table, long micros) {
    var snapshot = new StoreSnapshot(1, 1, null, PlantedFault.parse("slow:slowed:50", 0));
    var statement = new CompletableFuture<String>();
    long began = env.nanoTime();
    env.schedule(Duration.ofNanos(1000 * micros), () -> statement.complete("rows"));
    List<Touch> reads = List.of(Touch.row(Touch.Mode.READ, table, 1));
    assertThat(sim.await(new Slowdown(env).apply(began, statement, () -> snapshot, reads)))
        .isEqualTo("rows");
    return env.nanoTime() - began;
  }
}
