package reprise.run;

import java.util.List;
import reprise.model.Codec;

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
          (group, out) -> out.int64(group.shape).varint(group.count).varint(group.firstRequest),
          in -> new Group(in.int64(), in.varint(), in.varint()));

  static final Codec<Undecidable> CODEC =
      new Codec<>(
          (all, out) -> out.list(all.groups, GROUP).list(all.kept, Finding.CODEC),
          in -> new Undecidable(in.list(GROUP), in.list(Finding.CODEC)));

  /**
   * The undecidable requests of one statement.
   *
   * @param shape the hash of its text, or {@link #OTHER_SHAPES}
   */
  public record Group(long shape, long count, long firstRequest) {
    /** Stands for every statement that came too late for a group of its own. */
    public static final long OTHER_SHAPES = 0;
  }
}
