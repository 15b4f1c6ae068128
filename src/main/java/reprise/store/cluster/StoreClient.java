package reprise.store.cluster;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.model.TableDigests;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Node;
import reprise.store.kv.CommitResult;
import reprise.store.kv.Row;
import reprise.store.kv.Snapshot;
import reprise.store.kv.Storage;
import reprise.store.kv.StoreAdmin;
import reprise.store.kv.Ticket;
import reprise.store.kv.WriteSet;

/** One side's store, for one loop of a gateway or of the CLI. */
public final class StoreClient implements Storage, StoreAdmin {
  /** {@code incarnation} is a gateway's name on rosters, or empty for a client that is none. */
  public StoreClient(Env env, Cluster cluster, Node.Side side, String incarnation) {}

  @Override
  public CompletableFuture<Snapshot> snapshot(@Nullable Ticket ticket) {
    throw new UnsupportedOperationException("not built yet");
  }

  @Override
  public void release(Snapshot snapshot) {
    throw new UnsupportedOperationException("not built yet");
  }

  @Override
  public CompletableFuture<List<byte @Nullable []>> get(
      Snapshot snapshot, String table, List<byte[]> keys) {
    throw new UnsupportedOperationException("not built yet");
  }

  @Override
  public CompletableFuture<List<Row>> scan(
      Snapshot snapshot, String table, byte[] from, byte @Nullable [] to, int limit) {
    throw new UnsupportedOperationException("not built yet");
  }

  @Override
  public CompletableFuture<CommitResult> commit(
      Snapshot snapshot, WriteSet writes, @Nullable Ticket ticket) {
    throw new UnsupportedOperationException("not built yet");
  }

  @Override
  public CompletableFuture<Long> nextValues(String sequence, int count) {
    throw new UnsupportedOperationException("not built yet");
  }

  @Override
  public CompletableFuture<String> identity() {
    throw new UnsupportedOperationException("not built yet");
  }

  @Override
  public CompletableFuture<TableDigests> digests(Snapshot snapshot) {
    throw new UnsupportedOperationException("not built yet");
  }

  @Override
  public CompletableFuture<Snapshot> openWindow(String folder) {
    throw new UnsupportedOperationException("not built yet");
  }

  @Override
  public CompletableFuture<ClosedWindow> closeWindow(String folder) {
    throw new UnsupportedOperationException("not built yet");
  }

  @Override
  public CompletableFuture<Done> unpin(String folder) {
    throw new UnsupportedOperationException("not built yet");
  }

  @Override
  public CompletableFuture<Done> reset() {
    throw new UnsupportedOperationException("not built yet");
  }

  @Override
  public CompletableFuture<Done> load(String table, List<Row> rows) {
    throw new UnsupportedOperationException("not built yet");
  }

  @Override
  public CompletableFuture<Long> beginAttempt(String run, boolean first, String fault) {
    throw new UnsupportedOperationException("not built yet");
  }

  @Override
  public CompletableFuture<Done> forgetBelow(long attempt, long position) {
    throw new UnsupportedOperationException("not built yet");
  }

  @Override
  public CompletableFuture<Long> endRun(String run) {
    throw new UnsupportedOperationException("not built yet");
  }
}
