package reprise.workload;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.capture.StreamWriter;
import reprise.model.Done;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Progress;
import reprise.store.backend.record.Clock;
import reprise.store.backend.record.RequestSink;
import reprise.store.backend.record.StoreSource;
import reprise.vault.Vault;

/**
 * Makes a real capture of a workload in virtual time. One batch is simulated while those before it
 * are encoded and stored.
 */
public final class Generator {
  private static final int BATCH_REQUESTS = 8192;

  private final Env env;
  private final Vault vault;
  private final Progress progress;
  private final Application application;
  private final VirtualProduction production;
  private final long requests;
  private long generated;
  private int tablesLoaded;

  private Generator(Env env, Vault vault, Workload workload, long requests, Progress progress) {
    this.env = env;
    this.vault = vault;
    this.progress = progress;
    this.requests = requests;
    application = new Application(workload);
    production = new VirtualProduction(application, requests);
  }

  /** The capture has exactly that many requests, and the same ones for the same workload. */
  public static CompletableFuture<Manifest> generate(
      Env env, Vault vault, String name, Workload workload, long requests, Progress progress) {
    return new Captures(env, vault)
        .create(name, new Generator(env, vault, workload, requests, progress)::fill, progress);
  }

  private CompletableFuture<Captures.Written> fill(String folder) {
    String name = VirtualProduction.STREAM;
    var stream = new StreamWriter(env, vault, folder, name);
    long began = env.wallMicros();
    var source =
        new StoreSource(
            env,
            production.store,
            vault,
            new Clock(production::micros, () -> began + production.micros()),
            (_, _) -> stream.seal().thenApply(_ -> List.of(name)));
    return Futures.forEach(application.tables, 1, this::load)
        .thenCompose(_ -> source.start(folder))
        .thenCompose(
            opening ->
                run(stream)
                    .thenCompose(_ -> source.stop(folder, opening, Progress.NONE))
                    .thenApply(closing -> new Captures.Written(opening, closing)));
  }

  private CompletableFuture<?> load(WorkloadTable table) {
    progress.update("loading tables", tablesLoaded++, application.tables.size(), "");
    return env.offload(() -> production.load(table));
  }

  private CompletableFuture<Done> run(StreamWriter stream) {
    RequestSink sink = RequestSink.of(stream);
    var pipeline =
        new Object() {
          CompletableFuture<VirtualProduction.Batch> next = simulate();
        };
    return Futures.repeat(
        () ->
            pipeline.next.thenCompose(
                batch -> {
                  if (batch.requests().isEmpty()) {
                    return completedFuture(false);
                  }
                  pipeline.next = simulate();
                  generated += batch.requests().size();
                  progress.update("generating requests", generated, requests, "");
                  batch.changes().forEach(change -> change.accept(sink));
                  return stream
                      .appendAll(batch.requests())
                      .thenCompose(_ -> stream.changes().room())
                      .thenApply(_ -> true);
                }));
  }

  private CompletableFuture<VirtualProduction.Batch> simulate() {
    return env.offload(() -> production.advance(BATCH_REQUESTS));
  }
}
