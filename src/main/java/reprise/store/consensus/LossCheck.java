package reprise.store.consensus;

import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.store.consensus.Messages.Ballot;

/**
 * Keeps the longest of three logs from being elected if it may lack a committed entry. That takes
 * two disks that went wrong: the entry's only holders.
 */
final class LossCheck {
  private static final Logger LOG = LoggerFactory.getLogger(LossCheck.class);
  private static final Duration SAVE_PAUSE = Duration.ofSeconds(1);

  private final Env env;
  private final TermFile file;
  private long committed;
  private boolean refuses;

  LossCheck(Env env, TermFile file) {
    this.env = env;
    this.file = file;
  }

  /** Call it once the file is loaded. */
  void start() {
    committed = file.committed.value();
    Futures.every(
        env,
        SAVE_PAUSE,
        () -> {
          if (committed > file.committed.value()) {
            Futures.detach(env, file.committed.save(committed));
          }
        });
  }

  long committed() {
    return committed;
  }

  /** A leader has committed this entry. */
  void heard(long index) {
    committed = Math.max(committed, index);
    refuses = false;
  }

  boolean refuses() {
    return refuses;
  }

  /** Whether a log that ends there may lead, given the votes of both other voters. */
  boolean allows(long lastIndex, List<Ballot> others) {
    long known = others.stream().mapToLong(Ballot::committed).reduce(committed, Math::max);
    boolean refused = refuses;
    refuses = known > lastIndex || (lastIndex > 0 && others.stream().allMatch(Ballot::blank));
    if (refuses && !refused) {
      LOG.error(
          "the store will not serve: the longest log, this one, ends at entry {}, and {}."
              + " See \"When two disks go wrong\" in docs/internals/store.md",
          lastIndex,
          known > lastIndex
              ? "entry " + known + " was confirmed"
              : "both other voters, which may have held later ones, have empty folders");
    }
    return !refuses;
  }
}
