package reprise.vault;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Method;
import reprise.runtime.Node;
import reprise.runtime.RpcClient;

/** A recorder's free disk space, and how fast it has been taking blobs of late. */
public record Room(String recorder, String host, long freeBytes, long bytesPerSecond) {
  static final Method<Done, Room> METHOD =
      Method.of("vault.room", Codec.DONE, Codec.json(Room.class));

  private static final Duration PATIENCE = Duration.ofSeconds(1);

  /** That which runs out first, of the recorders that answer. */
  public static CompletableFuture<Optional<Room>> tightest(Env env, Cluster cluster) {
    return Futures.all(cluster.nodes(Node.Role.RECORDER).stream().map(it -> ask(env, it)).toList())
        .thenApply(answers -> tightest(answers.stream().flatMap(Optional::stream).toList()));
  }

  /** The recorders of one machine are taken to share a disk. */
  static Optional<Room> tightest(List<Room> all) {
    return all.stream()
        .map(
            room ->
                new Room(
                    room.recorder,
                    room.host,
                    room.freeBytes,
                    all.stream()
                        .filter(it -> it.host.equals(room.host))
                        .mapToLong(Room::bytesPerSecond)
                        .sum()))
        .min(Comparator.comparingLong(Room::secondsLeft));
  }

  public long secondsLeft() {
    return freeBytes / Math.max(1, bytesPerSecond);
  }

  private static CompletableFuture<Optional<Room>> ask(Env env, Node recorder) {
    var client = new RpcClient(env, recorder.control());
    return client
        .call(METHOD, Done.DONE, PATIENCE)
        .thenApply(Optional::of)
        .exceptionally(_ -> Optional.empty())
        .whenComplete((_, _) -> client.close());
  }
}
