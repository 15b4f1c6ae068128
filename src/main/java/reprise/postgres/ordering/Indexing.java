package reprise.postgres.ordering;

import org.jspecify.annotations.Nullable;
import reprise.model.Request;
import reprise.postgres.rows.Authors;

/**
 * Tells the indexes of row changes' authors and of cuts about each settled step. Nothing in the
 * order depends on them, so they have a thread of their own.
 */
final class Indexing {
  private record Placed(@Nullable Step step, long place, @Nullable Action action) {}

  private final Authors authors;
  private final CutSurvey cuts;
  private final Stage<Placed> stage = new Stage<>("indexing", Placed::action, this::index);

  Indexing(Authors authors, CutSurvey cuts) {
    this.authors = authors;
    this.cuts = cuts;
  }

  /** Null is for an empty place. */
  void add(@Nullable Step step, long place) {
    stage.add(new Placed(step, place, step == null ? null : step.action));
  }

  void finish() {
    stage.finish();
  }

  private void index(Placed next) {
    if (next.step == null) {
      authors.noteEmpty(next.place);
      cuts.noteEmpty(next.place);
    } else {
      noteAuthor(next.step, next.place);
      cuts.take(next.step, next.place);
    }
  }

  /** A commit is the author of what deferred triggers write. */
  private void noteAuthor(Step step, long place) {
    Transaction transaction = step.transaction;
    if (transaction == null || transaction.changes.isEmpty() || transaction.stray) {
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
