package reprise.postgres.source;

import java.util.ArrayDeque;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import reprise.capture.StreamWriter;
import reprise.model.Done;
import reprise.model.Request;
import reprise.postgres.server.OffLoop;
import reprise.runtime.Futures;
import reprise.vault.Vault;

/** The capture's one stream, while it is written. Other threads make its requests. */
final class Draft {
  private static final int BATCHES_BEHIND = 8;

  final String name = StreamWriter.DRAFT + UUID.randomUUID();
  private final OffLoop loop;
  private final StreamWriter writer;
  private final ArrayDeque<CompletableFuture<Done>> behind = new ArrayDeque<>();
  private CompletableFuture<Done> latest = Futures.done();

  Draft(OffLoop loop, Vault vault, String folder) {
    this.loop = loop;
    writer = new StreamWriter(loop.env(), vault, folder, name);
  }

  void append(Supplier<List<Request>> batch) {
    if (behind.size() == BATCHES_BEHIND) {
      OffLoop.await(behind.removeFirst());
    }
    latest =
        latest
            .thenCombine(CompletableFuture.supplyAsync(batch), (_, requests) -> requests)
            .thenComposeAsync(writer::appendAll, loop.env());
    behind.addLast(latest);
  }

  void seal() {
    OffLoop.await(latest);
    loop.call(writer::seal);
  }
}
