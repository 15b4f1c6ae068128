package reprise.postgres.raw;

import reprise.model.Codec;

/**
 * What a statement on a replica can have seen: a prefix of production's log. It stands in for
 * snapshots, since a standby's lists no running transactions. Positions are replay LSNs, and 0 where
 * no probe gave one.
 *
 * @param opens whether it took a snapshot of its own, as all but a few under REPEATABLE READ do
 * @param from it saw each commit that ends by here
 * @param bound as {@code to}, from just behind its Bind
 * @param to it saw no commit that ends later, but for the very next record. A commit shows a moment
 *     before the position moves.
 * @param drained whether the replica had received no record beyond {@code to}
 * @param seenBelow it saw all transactions with lower IDs
 * @param xmin it did not see this one, if that is below {@code xmax}
 * @param xmax it saw none from this ID on. Under one snapshot, it saw the one before.
 * @param delay its record's times are from when the primary's log ended at a position that the
 *     replica had surely replayed. A paced replay runs it so many microseconds later.
 * @param overdue whether the replica was so far behind that those times are later than that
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
    long delay,
    boolean overdue) {
  /** That of all other records. */
  public static final Sight NONE = new Sight(false, 0, 0, 0, false, 0, 0, 0, 0, false);

  static final Codec<Sight> CODEC =
      new Codec<>(
          (it, out) ->
              out.int8((it.opens ? 1 : 0) | (it.drained ? 2 : 0) | (it.overdue ? 4 : 0))
                  .varint(it.from)
                  .varint(it.bound == 0 ? 0 : it.bound - it.from + 1)
                  .varint(it.to == 0 ? 0 : it.to - it.from + 1)
                  .varint(it.xmax)
                  .signed(it.xmax - it.xmin)
                  .signed(it.xmax - it.seenBelow)
                  .varint(it.delay),
          in -> {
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
                (flags & 4) != 0);
          });

  public Sight dated(long later, boolean tooFarBehind) {
    return new Sight(opens, from, bound, to, drained, seenBelow, xmin, xmax, later, tooFarBehind);
  }
}
