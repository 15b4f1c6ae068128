package reprise.capture;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Progress;
import reprise.vault.Vault;

/**
 * Carries one complete capture to another vault, as a stream of {@link PackEntry}s. The first lists
 * the others. Plans and runs stay behind.
 */
public record Pack(Env env, Vault vault, Progress progress) {
  private static final int PARTS_AT_ONCE = 8;
  private static final String CONTENTS_KEY = "contents";
  private static final Codec<Contents> CONTENTS =
      CaptureLayout.versioned(Codec.json(Contents.class));

  private record Contents(Manifest capture, List<String> keys) {}

  /** Refused if a part of the capture is lost. */
  public CompletableFuture<Done> write(Manifest capture, DataOutputStream out) {
    var captures = new Captures(env, vault);
    Function<String, CompletableFuture<PackEntry>> fetch =
        key ->
            captures.readBlock(capture.folder(), key).thenApply(bytes -> new PackEntry(key, bytes));
    return captures
        .parts(capture)
        .thenCompose(
            keys ->
                append(
                        out,
                        List.of(
                            new PackEntry(
                                CONTENTS_KEY, CONTENTS.encode(new Contents(capture, keys)))))
                    .thenCompose(
                        _ ->
                            inBatches(
                                "packing parts",
                                keys,
                                some ->
                                    Futures.all(some.stream().map(fetch).toList())
                                        .thenCompose(entries -> append(out, entries)))));
  }

  /**
   * If it fails, nothing is left behind.
   *
   * @param name null for the one that it had
   */
  public CompletableFuture<Manifest> read(DataInputStream in, @Nullable String name) {
    return take(in, List.of(CONTENTS_KEY))
        .thenApply(first -> CONTENTS.decode(first.getFirst().bytes()))
        .thenCompose(
            contents ->
                new Captures(env, vault)
                    .create(
                        Objects.requireNonNullElse(name, contents.capture.name()),
                        folder -> store(in, contents, folder),
                        progress));
  }

  private CompletableFuture<Captures.Written> store(
      DataInputStream in, Contents contents, String folder) {
    Manifest capture = contents.capture;
    return inBatches(
            "unpacking parts",
            contents.keys,
            some ->
                take(in, some)
                    .thenCompose(
                        entries ->
                            Futures.forEach(
                                entries,
                                PARTS_AT_ONCE,
                                it -> vault.put(folder, it.key(), it.bytes()))))
        .thenCompose(_ -> env.offload(() -> PackEntry.requireEnd(in)))
        .thenApply(
            _ ->
                new Captures.Written(capture.opening(), Objects.requireNonNull(capture.closing())));
  }

  private CompletableFuture<Done> append(DataOutputStream out, List<PackEntry> entries) {
    return env.offload(
        () -> {
          entries.forEach(it -> it.writeTo(out));
          return Done.DONE;
        });
  }

  private CompletableFuture<List<PackEntry>> take(DataInputStream in, List<String> keys) {
    return env.offload(
        () -> {
          var entries = new ArrayList<PackEntry>();
          for (String key : keys) {
            entries.add(PackEntry.readFrom(in));
            if (!entries.getLast().key().equals(key)) {
              throw PackEntry.damaged();
            }
          }
          return entries;
        });
  }

  private CompletableFuture<Done> inBatches(
      String phase, List<String> keys, Function<List<String>, CompletableFuture<Done>> work) {
    var done = new AtomicInteger();
    return Futures.forEach(
        keys.stream().gather(Gatherers.windowFixed(PARTS_AT_ONCE)).toList(),
        1,
        some -> {
          progress.update(phase, done.getAndAdd(some.size()), keys.size(), "");
          return work.apply(some);
        });
  }
}
