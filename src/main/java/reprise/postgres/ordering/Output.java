package reprise.postgres.ordering;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.model.Request;
import reprise.postgres.raw.ClockJumps;
import reprise.postgres.rows.Authors;

/**
 * Gives steps their places. A place can be kept for a step that is decided later, which holds back
 * only the later steps of its own session.
 */
final class Output {
  /** A place in the order. */
  final class Place implements Comparable<Place> {
    private final ArrayDeque<Place> session;
    private final long number = ++count;
    private @Nullable Step step;
    private boolean decided;

    private Place(ArrayDeque<Place> session) {
      this.session = session;
    }

    @Override
    public int compareTo(Place other) {
      return Long.compare(number, other.number);
    }

    /** Null leaves the place empty. */
    void fill(@Nullable Step decision) {
      step = decision;
      decided = true;
      while (!session.isEmpty() && session.getFirst().decided) {
        session.removeFirst().emit();
      }
    }

    private void emit() {
      if (step != null) {
        step.settle(number);
        placed.accept(step, number);
        noteAuthor(step, number);
        if (cuts != null) {
          cuts.take(step, number);
        }
        batches.add(step, number);
      } else {
        emptyPlaces.add(number);
        if (authors != null && cuts != null) {
          authors.noteEmpty(number);
          cuts.noteEmpty(number);
        }
      }
    }
  }

  private final @Nullable Authors authors;
  private final @Nullable CutSurvey cuts;
  private final StepBatches batches;
  private final LongArrayList emptyPlaces = new LongArrayList();
  private final ObjLongConsumer<Step> placed;
  private long count;

  /** {@code authors} and {@code cuts} are null without row changes. */
  Output(
      ClockJumps times,
      @Nullable Authors authors,
      @Nullable CutSurvey cuts,
      ObjLongConsumer<Step> placed,
      Consumer<Supplier<List<Request>>> batches) {
    this.placed = placed;
    this.cuts = cuts;
    this.authors = authors;
    this.batches = new StepBatches(times, batches);
  }

  Place reserve(Client client) {
    var place = new Place(client.places);
    client.places.addLast(place);
    return place;
  }

  /** The place that the next step gets. */
  long next() {
    return count + 1;
  }

  /** Once all places are decided, gives for each the ID of the first request there or later. */
  LongUnaryOperator ids() {
    long[] empty = emptyPlaces.longStream().sorted().toArray();
    return wished -> {
      long place = Math.min(wished, next());
      int found = Arrays.binarySearch(empty, place);
      return place - (found < 0 ? -1 - found : found);
    };
  }

  void add(Step step) {
    reserve(step.client).fill(step);
  }

  /** A commit is the author of what deferred triggers write. */
  private void noteAuthor(Step step, long place) {
    Transaction transaction = step.transaction;
    if (authors == null
        || transaction == null
        || transaction.changes.isEmpty()
        || transaction.stray) {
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

  void flush() {
    batches.flush();
  }
}
