package reprise.capture.lines;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.model.Done;
import reprise.model.Request;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Progress;

/** Writes a complete capture's stamps in key order, so that line N is request N. */
public final class Export {
  private static final int BATCHES_UNDER_WAY = 6;

  private final Env env;
  private final boolean imported;
  private final Consumer<String> out;
  private final Deque<CompletableFuture<Done>> underWay = new ArrayDeque<>();
  private CompletableFuture<Done> written = Futures.done();

  private Export(Env env, Manifest capture, Consumer<String> out) {
    this.env = env;
    this.out = out;
    imported = capture.opening().backend().equals(Import.BACKEND);
  }

  /**
   * {@code out} takes whole lines. It is called off the loop, one call at a time, and may block.
   */
  public static CompletableFuture<Done> run(
      Env env, Captures captures, Manifest capture, Consumer<String> out, Progress progress) {
    var export = new Export(env, capture, out);
    return captures
        .read(
            capture,
            (firstId, batch) -> {
              progress.update(
                  "exporting", Math.min(firstId - 1, capture.requests()), capture.requests(), "");
              return export.add(firstId, batch);
            })
        .thenCompose(_ -> export.written);
  }

  private CompletableFuture<Done> add(long firstId, List<Request> batch) {
    CompletableFuture<String> text = env.offload(() -> format(firstId, batch));
    written = written.thenCompose(_ -> text).thenCompose(lines -> env.offload(() -> write(lines)));
    underWay.add(written);
    return underWay.size() < BATCHES_UNDER_WAY ? Futures.done() : underWay.remove();
  }

  private String format(long firstId, List<Request> batch) {
    var text = new StringBuilder();
    long id = firstId;
    for (Request request : batch) {
      LineWriter.write(imported ? Line.ofImported(request) : Line.ofRecorded(id++, request), text);
    }
    return text.toString();
  }

  private Done write(String lines) {
    out.accept(lines);
    return Done.DONE;
  }
}
