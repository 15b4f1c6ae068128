package reprise.store.kv;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;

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

  enum Kind {
    UNANSWERED,
    SNAPSHOT,
    COMMITTED,
    LOST
  }

  record Answer(Kind kind, long timestamp) {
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

  Answer answer(long position) {
    Page page = pages.get(position / PAGE);
    return Answer.unpack(page == null ? 0 : page.answers[(int) (position % PAGE)]);
  }

  void remember(long position, Answer answer) {
    Page page = pages.computeIfAbsent(position / PAGE, _ -> new Page());
    page.answers[(int) (position % PAGE)] = answer.pack();
    if (answer.kind() == Kind.SNAPSHOT) {
      page.oldestSnapshot = Math.min(page.oldestSnapshot, answer.timestamp());
    }
  }

  void forgetBelow(long position) {
    forgottenBelow = position;
    pages.keySet().removeIf((long page) -> page < position / PAGE);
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
