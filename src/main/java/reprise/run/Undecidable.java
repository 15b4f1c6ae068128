package reprise.run;

import java.util.List;
import java.util.Set;
import reprise.model.Codec;
import reprise.model.Hashes;
import reprise.model.Outcome;

/**
 * What a checkpoint holds of the undecidable requests.
 *
 * @param groups for the whole run so far
 * @param kept the results that were kept since the checkpoint before
 */
public record Undecidable(List<Group> groups, List<Finding> kept) {
  public static final Undecidable NONE = new Undecidable(List.of(), List.of());

  private static final Codec<Group> GROUP =
      new Codec<>(
          (group, out) -> out.int64(group.key).varint(group.count).varint(group.firstRequest),
          in -> new Group(in.int64(), in.varint(), in.varint()));

  static final Codec<Undecidable> CODEC =
      new Codec<>(
          (all, out) -> out.list(all.groups, GROUP).list(all.kept, Finding.CODEC),
          in -> new Undecidable(in.list(GROUP), in.list(Finding.CODEC)));

  /** The number of requests of those statements. */
  public long countOf(Set<StatementName> names) {
    return groups.stream()
        .filter(group -> group.key != Group.OTHERS && names.contains(Group.nameIn(group.key)))
        .mapToLong(Group::count)
        .sum();
  }

  /**
   * The undecidable requests of one statement that differ from production in one way.
   *
   * @param key from {@link #keyOf}, or {@link #OTHERS}
   */
  public record Group(long key, long count, long firstRequest) {
    /** Stands for every statement that came too late for a group of its own. */
    public static final long OTHERS = 0;

    /** A rare error must not hide behind the many results of its statement that only vary. */
    public static long keyOf(StatementName name, Outcome expected, Outcome actual) {
      boolean sameCount = expected.rowCount() == actual.rowCount();
      long way = Hashes.of(expected.sqlState() + " " + actual.sqlState() + " " + sameCount);
      return name.hash() << StatementName.SPARE_BITS
          | way >>> (Long.SIZE - StatementName.SPARE_BITS);
    }

    public Group plus(Group other) {
      return new Group(key, count + other.count, Math.min(firstRequest, other.firstRequest));
    }

    public static StatementName nameIn(long key) {
      return new StatementName(key >>> StatementName.SPARE_BITS);
    }
  }
}
