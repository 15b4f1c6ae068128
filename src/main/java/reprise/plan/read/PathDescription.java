package reprise.plan.read;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.capture.block.BlockReader;
import reprise.capture.block.Touches;
import reprise.model.ByteReader;
import reprise.model.Statement;
import reprise.model.Touch;
import reprise.plan.format.PathSample;
import reprise.plan.input.RequestLookup;

/**
 * What the sampled requests of a critical path ran, and what ordered them.
 *
 * @param length of the whole path, or 0 if the plan has no sample
 */
public record PathDescription(long length, List<Hop> hops) {
  public static final PathDescription NONE = new PathDescription(0, List.of());

  private static final int KEPT_CHARS = 2000;

  /**
   * @param statement the start of its text
   * @param conflict what orders it after the path's previous request, or null if their session does
   */
  public record Hop(long request, String statement, @Nullable Conflict conflict) {}

  /** What two requests both touch. The extent is that of the wider touch. */
  public record Conflict(String table, Extent extent) {}

  public enum Extent {
    ROW,
    RANGE,
    TABLE
  }

  private record Stamped(String statement, List<Touch> touches) {}

  static CompletableFuture<PathDescription> of(PathSample path, RequestLookup lookup) {
    List<Long> ids =
        path.links().stream()
            .flatMap(link -> Stream.of(link.source(), link.request()))
            .filter(id -> id != 0)
            .distinct()
            .sorted()
            .toList();
    return lookup
        .read(ids, BlockReader.Need.CALLS, PathDescription::decode)
        .thenCompose(
            found ->
                lookup
                    .env()
                    .offload(
                        () -> describe(path, id -> found.get(Collections.binarySearch(ids, id)))));
  }

  private static List<Stamped> decode(BlockReader block) {
    List<String> texts = block.statements().stream().map(PathDescription::start).toList();
    List<String> tables = block.tables();
    ByteReader stamps = block.stamps();
    var cursor = new Touches();
    var all = new ArrayList<Stamped>(block.count());
    for (int statement : block.calls(block.heads()).statement()) {
      all.add(new Stamped(texts.get(statement), cursor.readAll(stamps, stamps.count(), tables)));
    }
    return all;
  }

  private static String start(Statement statement) {
    String text = statement.text();
    return text.length() <= KEPT_CHARS
        ? text
        : text.substring(0, text.offsetByCodePoints(KEPT_CHARS, -1));
  }

  private static PathDescription describe(PathSample path, LongFunction<Stamped> byId) {
    var hops = new ArrayList<Hop>();
    for (PathSample.Link link : path.links()) {
      Stamped request = byId.apply(link.request());
      hops.add(
          new Hop(
              link.request(),
              request.statement,
              link.source() == 0
                  ? null
                  : Conflicts.narrowest(byId.apply(link.source()).touches, request.touches)));
    }
    return new PathDescription(path.length(), hops);
  }
}
