package reprise.runtime;

import reprise.model.Codec;
import reprise.model.Done;

/** What {@code reprise status} and {@code down} ask of a node's process. */
public record NodeStatus(long pid, String dir) {
  public static final Method<Done, NodeStatus> METHOD =
      Method.ofAnyBuild(
          "node.status",
          new Codec<>(
              (status, out) -> out.varint(status.pid).string(status.dir),
              in -> new NodeStatus(in.varint(), in.string())));

  /** A role may answer this with one short line on what it is doing, such as "catching up". */
  public static final Method<Done, String> DETAIL = Method.ofAnyBuild("node.detail", Codec.STRING);

  public static final Method<Done, Done> STOP = Method.ofAnyBuild("node.stop", Codec.DONE);

  /** Store nodes and recorders answer it. One fails it if its peers and it will never serve. */
  public static final Method<Done, Joining> JOINING =
      Method.of("node.joining", Codec.DONE, Codec.json(Joining.class));

  /**
   * How far a node is in joining its peers. Until it has, it may yet stop for a folder that does
   * not fit theirs.
   *
   * @param obstacle how their cluster.toml and its own differ, or nothing
   */
  public record Joining(boolean joined, String obstacle) {}

  /** Every node answers it, if it is of the caller's build. */
  public static final Method<Done, Done> SAME_BUILD = Method.of("node.same-build", Codec.DONE);
}
