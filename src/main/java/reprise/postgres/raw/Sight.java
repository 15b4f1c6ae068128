package reprise.postgres.raw;

import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Codec;

/**
 * What a statement on a replica can have seen: a prefix of production's log. It stands in for
 * snapshots, since a standby's lists no running transactions. Positions are replay LSNs, and 0
 * where no probe gave one.
 *
 * @param opens whether it took a snapshot of its own. Under REPEATABLE READ only the first does.
 * @param from it saw each commit that ends by here
 * @param bound as {@code to}, from just behind its Bind
 * @param to it saw no commit that ends later, but for the very next record. A commit shows a moment
 *     before the position moves.
 * @param drained whether the replica had received no record beyond {@code to}
 * @param seenBelow it saw all transactions with lower IDs
 * @param xmin it did not see this one, if that is below {@code xmax}
 * @param xmax it saw none from this ID on. Under one snapshot, it saw the one before.
 * @param early so long before its record's start, the primary's log ended at a position that the
 *     replica had replayed
 * @param due a paced replay runs it so long after its record's start, which may be negative
 */
public record Sight(
    boolean opens,
    long from,
    long bound,
    long to,
    boolean drained,
    long seenBelow,
    long xmin,
    long xmax,
    long early,
    long due) {
  /** That of a primary's records. */
  public static final Sight NONE = at(0);

  /**
   * The times in a replica's stream lag as the replica does, and are no further ahead of it than
   * this. Only those of a replica that is overdue are.
   */
  public static final long MOST_AHEAD_MICROS = 2_000_000;

  static final Codec<Sight> CODEC = new Codec<>(Sight::write, Sight::read);

  /** For a record with no snapshot, from when the replica had come this far. */
  public static Sight at(long position) {
    return new Sight(false, position, 0, 0, false, 0, 0, 0, 0, 0);
  }

  public Sight dated(long earlyMicros, long dueMicros) {
    return new Sight(
        opens, from, bound, to, drained, seenBelow, xmin, xmax, earlyMicros, dueMicros);
  }

  /** With what the gateway knows of all sessions, where this one's probes tell less. */
  public Sight within(long low, long high) {
    long least = from == 0 ? low : from;
    long most = to != 0 || high == 0 ? to : Math.max(least, high);
    return new Sight(opens, least, bound, most, drained, seenBelow, xmin, xmax, early, due);
  }

  /** How far the order takes its record's times back. */
  public long ahead() {
    return Math.min(early, MOST_AHEAD_MICROS);
  }

  private void write(ByteWriter out) {
    out.int8((opens ? 1 : 0) | (drained ? 2 : 0)).varint(from);
    out.varint(bound == 0 ? 0 : Math.max(0, bound - from) + 1)
        .varint(to == 0 ? 0 : Math.max(0, to - from) + 1);
    out.varint(xmax).signed(xmax - xmin).signed(xmax - seenBelow).varint(early).signed(due);
  }

  private static Sight read(ByteReader in) {
    int flags = in.int8();
    long from = in.varint();
    long bound = in.varint();
    long to = in.varint();
    long xmax = in.varint();
    long xmin = xmax - in.signed();
    return new Sight(
        (flags & 1) != 0,
        from,
        bound == 0 ? 0 : from + bound - 1,
        to == 0 ? 0 : from + to - 1,
        (flags & 2) != 0,
        xmax - in.signed(),
        xmin,
        xmax,
        in.varint(),
        in.signed());
  }
}
