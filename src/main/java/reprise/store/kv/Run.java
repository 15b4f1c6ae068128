package reprise.store.kv;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Failure;

/** The replay that the store is in: its planted fault, and the first answer to each ticket. */
final class Run {
  /** Positions are dense, so answers are kept in pages of neighbours. */
  private static final int PAGE = 1024;

  final String name;
  final long base;
  long forgottenBelow;
  long foreignCommits;

  private final Long2ObjectLinkedOpenHashMap<Page> pages = new Long2ObjectLinkedOpenHashMap<>();
  private String faultName = "";
  private @Nullable PlantedFault fault;

  private enum Kind {
    UNANSWERED,
    SNAPSHOT,
    COMMITTED,
    LOST
  }

  private record Answer(Kind kind, long timestamp) {
    private static final Kind[] KINDS = Kind.values();

    static Answer unpack(long packed) {
      return new Answer(KINDS[(int) (packed & 3)], packed >>> 2);
    }

    long pack() {
      return timestamp << 2 | kind.ordinal();
    }
  }

  private static final class Page {
    final long[] answers = new long[PAGE];
    long oldestSnapshot = Long.MAX_VALUE;
  }

  Run(String name, long base) {
    this.name = name;
    this.base = base;
  }

  void plant(String named) {
    faultName = named;
    fault = PlantedFault.parse(named, base);
  }

  @Nullable PlantedFault faultAt(long position) {
    return fault == null ? null : fault.at(position);
  }

  boolean readsStale() {
    return fault != null && fault.kind() == PlantedFault.Kind.STALE_READ;
  }

  /** A request whose answer may have been forgotten is {@link SnapshotTooOld} to be repeated. */
  boolean isAnswered(Ticket ticket) {
    if (ticket.position() < forgottenBelow) {
      throw SnapshotTooOld.ofForgotten(ticket.position());
    }
    return answer(ticket.position()).kind() != Kind.UNANSWERED;
  }

  long firstSnapshot(Ticket answered) {
    Answer first = answer(answered.position());
    if (first.kind() != Kind.SNAPSHOT) {
      throw Failure.failed("request " + answered.position() + " was first a commit");
    }
    return first.timestamp();
  }

  CommitResult firstCommit(Ticket answered) {
    Answer first = answer(answered.position());
    if (first.kind() == Kind.SNAPSHOT) {
      throw Failure.failed("request " + answered.position() + " was first a snapshot");
    }
    return new CommitResult(first.kind() == Kind.COMMITTED, first.timestamp(), null);
  }

  /** What a commit that wins writes: nothing in a trial, and less under a planted fault. */
  WriteSet applied(Ticket ticket, WriteSet writes) {
    WriteSet kept = ticket.trial() ? new WriteSet(List.of()) : writes;
    PlantedFault planted = faultAt(ticket.position());
    return planted == null ? kept : planted.surviving(kept);
  }

  void apply(LogRecord.Committed commit) {
    if (commit.position() != LogRecord.NO_TICKET) {
      remember(commit.position(), new Answer(Kind.COMMITTED, commit.timestamp()));
    } else if (!commit.writes().tables().isEmpty()) {
      foreignCommits++;
    }
  }

  void apply(LogRecord.TicketLost lost) {
    remember(lost.position(), new Answer(Kind.LOST, lost.after()));
  }

  void apply(LogRecord.TicketSnapshot taken) {
    remember(taken.position(), new Answer(Kind.SNAPSHOT, taken.snapshot()));
  }

  private Answer answer(long position) {
    Page page = pages.get(position / PAGE);
    return Answer.unpack(page == null ? 0 : page.answers[(int) (position % PAGE)]);
  }

  private void remember(long position, Answer answer) {
    Page page = pages.computeIfAbsent(position / PAGE, _ -> new Page());
    page.answers[(int) (position % PAGE)] = answer.pack();
    if (answer.kind() == Kind.SNAPSHOT) {
      page.oldestSnapshot = Math.min(page.oldestSnapshot, answer.timestamp());
    }
  }

  void forgetBelow(long position) {
    forgottenBelow = position;
    pages.keySet().removeIf((long page) -> page < position / PAGE);
    Page first = pages.get(position / PAGE);
    if (first != null) {
      first.oldestSnapshot = Long.MAX_VALUE;
      for (long kept = position; kept / PAGE == position / PAGE; kept++) {
        remember(kept, answer(kept));
      }
    }
  }

  /** No request from this position on has been answered or forgotten. */
  long firstNewPosition() {
    long end = pages.keySet().longStream().map(page -> (page + 1) * PAGE).max().orElse(0);
    return Math.max(end, forgottenBelow);
  }

  long ticketBytes() {
    return (long) pages.size() * PAGE * Long.BYTES;
  }

  /** No ticket that may be repeated has an older snapshot. */
  long oldestSnapshot() {
    long oldest = Long.MAX_VALUE;
    for (Page page : pages.values()) {
      oldest = Math.min(oldest, page.oldestSnapshot);
    }
    return oldest;
  }

  void write(ByteWriter out) {
    out.string(name).varint(base).string(faultName).varint(forgottenBelow).varint(foreignCommits);
    out.varint(pages.size());
    for (var page : pages.long2ObjectEntrySet()) {
      out.varint(page.getLongKey());
      for (long answer : page.getValue().answers) {
        out.varint(answer);
      }
    }
  }

  static Run read(ByteReader in) {
    var run = new Run(in.string(), in.varint());
    run.plant(in.string());
    run.forgottenBelow = in.varint();
    run.foreignCommits = in.varint();
    for (int left = in.count(); left > 0; left--) {
      long first = in.varint() * PAGE;
      for (int i = 0; i < PAGE; i++) {
        run.remember(first + i, Answer.unpack(in.varint()));
      }
    }
    return run;
  }
}
