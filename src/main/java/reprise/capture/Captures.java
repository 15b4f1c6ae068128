package reprise.capture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import reprise.model.Done;
import reprise.model.Request;
import reprise.runtime.Env;
import reprise.runtime.Progress;
import reprise.vault.Vault;

/** The captures in a vault, by name. */
public final class Captures {
  /** Both ends of a capture that was written in one go. */
  public record Written(CaptureSource.Opening opening, CaptureSource.Closing closing) {}

  /** Takes requests in key order. The next batch comes once the future completes. */
  public interface Reader {
    CompletableFuture<?> accept(long firstId, List<Request> batch);
  }

  public Captures(Env env, Vault vault) {}

  /** The key of a part of the base, in the capture's folder. */
  public static String baseKey(int part) {
    return "base/" + part;
  }

  /** Completes once the source is recording. */
  public CompletableFuture<Manifest> start(String name, CaptureSource source) {
    throw new UnsupportedOperationException("not built yet");
  }

  /** Completes with the capture's one verdict: complete, or a gap. It may be repeated. */
  public CompletableFuture<Manifest> stop(String name, CaptureSource source, Progress progress) {
    throw new UnsupportedOperationException("not built yet");
  }

  /**
   * Makes a capture with no production database. The producer gets the folder, and writes the base
   * and sealed streams there. If it fails, nothing is left behind.
   */
  public CompletableFuture<Manifest> create(
      String name, Function<String, CompletableFuture<Written>> producer, Progress progress) {
    throw new UnsupportedOperationException("not built yet");
  }

  public CompletableFuture<Optional<Manifest>> find(String name) {
    throw new UnsupportedOperationException("not built yet");
  }

  /** Fails as bad input if there is no such capture. */
  public CompletableFuture<Manifest> get(String name) {
    throw new UnsupportedOperationException("not built yet");
  }

  /** Refused, naming each gap, unless the capture is complete. */
  public CompletableFuture<Manifest> requireComplete(String name) {
    throw new UnsupportedOperationException("not built yet");
  }

  /** Sorted by name. */
  public CompletableFuture<List<Manifest>> list() {
    throw new UnsupportedOperationException("not built yet");
  }

  /** Deletes a capture that has stopped, and its plans. */
  public CompletableFuture<Done> delete(String name) {
    throw new UnsupportedOperationException("not built yet");
  }

  /** A complete capture's blocks, sorted by their lowest keys. */
  public CompletableFuture<List<BlockInfo>> blocks(Manifest capture) {
    throw new UnsupportedOperationException("not built yet");
  }

  /** Refused, naming the place, if no good copy is left. */
  public CompletableFuture<byte[]> readBlock(String folder, String key) {
    throw new UnsupportedOperationException("not built yet");
  }

  /** Refused, naming the place, if no good copy is left. */
  public CompletableFuture<byte[]> readBase(Manifest capture, int part) {
    throw new UnsupportedOperationException("not built yet");
  }

  /** Reads a complete capture in key order, in bounded memory. IDs count up from 1. */
  public CompletableFuture<Done> read(Manifest capture, Reader reader) {
    throw new UnsupportedOperationException("not built yet");
  }
}
