package reprise.postgres.order.cuts;

import org.jspecify.annotations.Nullable;
import reprise.model.Request;
import reprise.postgres.changes.logical.Authors;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.output.GroupPrefetch;
import reprise.postgres.order.output.PendingStep;
import reprise.postgres.order.output.SerialStage;
import reprise.postgres.order.output.StepOutput;

/**
 * Tells the indexes of row changes' authors and of cuts about each settled step. Nothing in the
 * order depends on them, so they have a thread of their own.
 */
public final class Indexing implements StepOutput.Listener {
  private record Placed(PendingStep step, long place, @Nullable Action action) {}

  private final Authors authors;
  private final CutSurvey cuts;
  private final SerialStage<Placed> stage =
      new SerialStage<>("indexing", new GroupPrefetch(false), Placed::action, this::index);

  public Indexing(Authors authors, CutSurvey cuts) {
    this.authors = authors;
    this.cuts = cuts;
  }

  @Override
  public void placed(@Nullable PendingStep step, long place) {
    if (step != null) {
      stage.add(new Placed(step, place, step.action));
    }
  }

  /** Waits until it has taken all steps so far. */
  public void drain() {
    stage.drain();
  }

  public void close() {
    stage.close();
  }

  private void index(Placed next) {
    noteAuthor(next.step, next.place);
    cuts.take(next.step, next.place);
  }

  /** A commit is the author of what deferred triggers write. */
  private void noteAuthor(PendingStep step, long place) {
    CapturedTransaction transaction = step.transaction;
    if (transaction == null || transaction.changes.isEmpty() || transaction.bypassed) {
      return;
    }
    if (step.action != null
        && step.kind != Request.Kind.AUXILIARY
        && step.action.call.loggedTo != 0) {
      authors.note(transaction.xid, step.action.call.loggedTo, place);
    } else if (step.action == null && step.closes && transaction.defersCode) {
      authors.note(transaction.xid, Long.MAX_VALUE, place);
    }
  }
}
