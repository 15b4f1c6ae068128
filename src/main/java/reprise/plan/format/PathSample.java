package reprise.plan.format;

import java.util.List;
import reprise.model.Codec;

/**
 * Requests of a plan's critical path, in order: all of a short path, or else an even sample.
 *
 * @param length of the whole path
 */
public record PathSample(long length, List<Link> links) {
  /** For a draft, and for a plan from before version 4. */
  public static final PathSample NONE = new PathSample(0, List.of());

  public static final Codec<PathSample> CODEC = Codec.json(PathSample.class);

  /** {@code source} is the request that it follows by an edge, or 0 if it follows its session. */
  public record Link(long request, long source) {}
}
