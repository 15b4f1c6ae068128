package reprise.capture;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import reprise.model.Call;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.Hashes;
import reprise.model.OrderKey;
import reprise.model.Outcome;
import reprise.model.Request;
import reprise.model.Statement;
import reprise.model.TableDigests;
import reprise.model.Touch;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Progress;
import reprise.sim.Machine;
import reprise.vault.SimVault;
import reprise.vault.Vault;
import reprise.vault.Vaults;

/** A production side that serves numbered requests through real streams, and remembers them all. */
final class FakeProduction {
  static final byte[] BASE = "the one part of the base".getBytes(UTF_8);

  record Served(Request request, Instant time) {}

  /** One life of a gateway. */
  private final class Gateway {
    final Env env;
    final Vault vault;
    final String name;
    final Map<String, StreamWriter> streams = new TreeMap<>();

    Gateway(Env env, String name) {
      this.env = env;
      this.name = name;
      vault = Vaults.connect(env, cluster);
    }

    void tick() {
      streams.forEach(
          (folder, stream) -> {
            if (!folder.equals(window)) {
              stream.seal();
            }
          });
      if (window != null) {
        roster.get(window).add(name);
        StreamWriter stream =
            streams.computeIfAbsent(
                window, folder -> new StreamWriter(env, vault, folder, name, bufferBytes));
        for (int i = 0; i < requestsPerTick; i++) {
          Request request = request(++clock, Math.floorMod(name.hashCode(), 1000) * 10L + i % 3);
          served.get(window).add(new Served(request, CaptureLayout.instant(env.wallMicros())));
          stream.append(request);
        }
      }
    }
  }

  final List<Machine> gateways = new ArrayList<>();
  final Map<String, List<Served>> served = new TreeMap<>();
  String window;
  int requestsPerTick = 3;
  long bufferBytes = 64 << 20;
  private final Cluster cluster;
  private final Map<String, Set<String>> roster = new TreeMap<>();
  private long clock;
  private int lives;

  FakeProduction(SimVault vault) {
    cluster = vault.cluster;
    for (String host : List.of("gateway-1", "gateway-2")) {
      gateways.add(
          vault.sim.machine(
              host,
              env -> {
                Futures.every(
                    env, Duration.ofMillis(50), new Gateway(env, host + "." + ++lives)::tick);
                return Futures.done();
              }));
    }
  }

  void forget() {
    window = null;
    roster.clear();
  }

  static Request request(long time, long session) {
    List<Touch> stamp = List.of(Touch.row(Touch.Mode.READ, "t", time % 100));
    return new Request(
        new OrderKey(time, 1),
        session,
        Request.Kind.READ,
        true,
        true,
        time,
        new Call(
            Statement.plain("SELECT $1"),
            List.of(Long.toString(time).getBytes(UTF_8)),
            new byte[0]),
        stamp,
        stamp,
        new Outcome("", 1, Hashes.of(time, session), new byte[0], 10),
        Request.Check.EXACT);
  }

  /** Each call takes a while, so that a command can be killed inside it. */
  CaptureSource source(Env env, Vault vault) {
    return new CaptureSource() {
      @Override
      public CompletableFuture<List<String>> recording() {
        return CompletableFuture.completedFuture(List.of());
      }

      @Override
      public CompletableFuture<Opening> start(String folder) {
        if (window != null) {
          return failedFuture(Failure.refused("a window is open"));
        }
        window = folder;
        roster.put(folder, new TreeSet<>());
        served.put(folder, new ArrayList<>());
        var opening = new Opening("fake", "production", env.wallMicros(), 1, TableDigests.NONE);
        return Futures.sleep(env, Duration.ofMillis(100))
            .thenCompose(_ -> vault.put(folder, Captures.baseKey(0), BASE))
            .thenApply(_ -> opening);
      }

      @Override
      public CompletableFuture<Closing> stop(String folder, Opening opening, Progress progress) {
        if (!roster.containsKey(folder)) {
          return failedFuture(Failure.refused("no such window"));
        }
        return abandon(folder)
            .thenApply(
                _ ->
                    new Closing(
                        List.copyOf(roster.get(folder)),
                        env.wallMicros(),
                        TableDigests.NONE,
                        List.of(),
                        List.of()));
      }

      @Override
      public CompletableFuture<Done> abandon(String folder) {
        window = folder.equals(window) ? null : window;
        return Futures.sleep(env, Duration.ofMillis(100));
      }
    };
  }
}
