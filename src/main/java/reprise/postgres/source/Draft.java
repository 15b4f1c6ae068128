package reprise.postgres.source;

import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import reprise.capture.StreamWriter;
import reprise.model.Request;
import reprise.postgres.ordering.Backlog;
import reprise.postgres.server.OffLoop;
import reprise.vault.Vault;

/** The capture's one stream, while it is written. Other threads make its requests. */
final class Draft {
  final String name = StreamWriter.DRAFT + UUID.randomUUID();
  private final OffLoop loop;
  private final StreamWriter writer;
  private final Backlog backlog = new Backlog();

  Draft(OffLoop loop, Vault vault, String folder) {
    this.loop = loop;
    writer = new StreamWriter(loop.env(), vault, folder, name);
  }

  void append(Supplier<List<Request>> batch) {
    backlog.add(
        earlier ->
            earlier
                .thenCombine(CompletableFuture.supplyAsync(batch), (_, requests) -> requests)
                .thenComposeAsync(writer::appendAll, loop.env()));
  }

  void seal() {
    backlog.await();
    loop.call(writer::seal);
  }
}
