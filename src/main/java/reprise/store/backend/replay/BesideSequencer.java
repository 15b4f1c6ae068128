package reprise.store.backend.replay;

import java.util.function.LongSupplier;
import reprise.capture.ChangeWriter;
import reprise.plan.format.Step;
import reprise.replay.ReplayBackend;
import reprise.runtime.Env;
import reprise.store.cluster.LocalStore;
import reprise.store.cluster.StoreNode;
import reprise.store.sql.table.Memory;

/** Replays in the process of the test store's sequencer, so that a step waits for no network. */
public final class BesideSequencer implements ReplayBackend {
  /** The other half is for the sequencer, the shard, the disk and the collector. */
  private static final int CORES_PER_LOOP = 2;

  private static final int MOST_LOOPS = 12;

  private final Env env;
  private final StoreNode node;
  private final Memory memory;

  public BesideSequencer(Env env, StoreNode node) {
    this.env = env;
    this.node = node;
    memory = Memory.ofReplay(env);
    env.metrics()
        .gauge(
            "replay_transaction_bytes",
            "Changes and sorts of replayed transactions.",
            memory::used);
  }

  @Override
  public int loops() {
    return Math.clamp(env.cores() / CORES_PER_LOOP, 1, MOST_LOOPS);
  }

  @Override
  public boolean canJoin() {
    return node.hasAttempt();
  }

  /** Each attempt has engines of its own, since a new sequencer may use a timestamp again. */
  @Override
  public Sessions join(String attempt, Env loop, boolean asyncCommit) {
    LocalStore store = node.join(AttemptName.parse(attempt).number(), loop, asyncCommit);
    Sessions sessions = new StoreReplay(store, memory, loop, loops()).join(attempt);
    return new Sessions() {
      @Override
      public Session open(long session) {
        return sessions.open(session);
      }

      @Override
      public void follow(LongSupplier frontier) {
        sessions.follow(frontier);
      }

      @Override
      public void hurryCommits() {
        store.hurryCommits();
      }

      @Override
      public void prefetch(Step.Work work) {
        sessions.prefetch(work);
      }

      @Override
      public void keepChanges(ChangeWriter writer) {
        sessions.keepChanges(writer);
      }

      @Override
      public void close() {
        sessions.close();
        store.close();
      }
    };
  }
}
