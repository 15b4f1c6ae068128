package reprise.postgres.source;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import reprise.capture.DraftWriter;
import reprise.model.Request;
import reprise.postgres.ordering.Backlog;
import reprise.postgres.server.OffLoop;
import reprise.runtime.Futures;
import reprise.vault.Vault;

/** The capture's one stream, while it is written. Other threads make and encode its requests. */
final class Draft {
  /** The heap for each batch that is under way, several times what a common one holds. */
  private static final long HEAP_PER_BATCH = 64 << 20;

  private final DraftWriter writer;
  private final Backlog backlog;

  Draft(OffLoop loop, Vault vault, String folder) {
    writer = new DraftWriter(loop.env(), vault, folder);
    Runtime machine = Runtime.getRuntime();
    backlog =
        new Backlog(
            Math.clamp(machine.maxMemory() / HEAP_PER_BATCH, 2, machine.availableProcessors() + 2));
  }

  void append(Supplier<List<Request>> batch) {
    backlog.add(
        earlier ->
            CompletableFuture.allOf(
                earlier, Futures.done().thenComposeAsync(_ -> writer.add(batch.get()))));
  }

  /** Returns the stream's name. */
  String seal(long wallMicros) {
    backlog.await();
    return OffLoop.await(writer.seal(wallMicros));
  }
}
