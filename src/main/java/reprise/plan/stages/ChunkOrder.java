package reprise.plan.stages;

import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.objects.Object2IntLinkedOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import reprise.capture.block.BlockReader;
import reprise.capture.block.Touches;
import reprise.model.ByteReader;
import reprise.model.Touch;
import reprise.plan.format.Plan;
import reprise.plan.format.PlanFolders;
import reprise.plan.format.Stamps;
import reprise.plan.input.MergedBlocks;
import reprise.plan.input.Ranks;
import reprise.plan.objects.Survey;

/**
 * The first stage: merges the gateways' blocks into one chunk of stamps in ID order, and surveys
 * them. It also leaves the chunk's commits in the plan, for traces.
 */
public final class ChunkOrder {
  private final Plan.Granularity granularity;
  private final Object2IntLinkedOpenHashMap<String> tables = new Object2IntLinkedOpenHashMap<>();
  private final Stamps.Writer stamps = new Stamps.Writer();
  private final Stamps.Writer commits = new Stamps.Writer();
  private final Touches touch = new Touches();
  private final int everyTable = tableNumber(Touch.EVERY_TABLE);
  private long[] uses = new long[1];
  private long accesses;

  private ChunkOrder(Plan.Granularity granularity) {
    this.granularity = granularity;
  }

  public static Task.Output run(
      StageJob job, int chunk, Ranks.Slice slice, List<BlockReader> blocks) {
    var order = new ChunkOrder(job.objects());
    MergedBlocks.visit(slice, blocks, order::open);
    List<String> names = List.copyOf(order.tables.keySet());
    var survey = new TreeMap<String, Long>();
    for (int table = 0; table < names.size(); table++) {
      survey.put(names.get(table), order.uses[table]);
    }
    return new Task.Output(
        Map.of(new Task.Id(Stage.SCAN, chunk), order.stamps.finish(names)),
        Map.of(PlanFolders.commitsKey(job.numberInPlan(chunk)), order.commits.finish(names)),
        new Task.Result(List.of(), order.accesses, List.of(), survey, null));
  }

  private MergedBlocks.Visitor open(BlockReader block, BlockReader.Heads heads, int firstIndex) {
    int[] numbers = block.tables().stream().mapToInt(this::tableNumber).toArray();
    uses = LongArrays.grow(uses, tables.size());
    ByteReader in = block.stamps();
    for (int i = 0; i < firstIndex; i++) {
      touch.skipAll(in);
    }
    return (id, index) -> {
      for (int left = in.count(); left > 0; left--) {
        touch.read(in);
        add(touch.mode, numbers[touch.table], touch.low, touch.high);
      }
      stamps.request(id, heads.session()[index], heads.flags()[index]);
      if (commits.hasTouches()) {
        commits.request(id, heads.session()[index], heads.flags()[index]);
      }
    };
  }

  private void add(Touch.Mode mode, int table, long low, long high) {
    if (mode != Touch.Mode.READ) {
      commits.touch(mode, table, low, high);
    }
    if (granularity == Plan.Granularity.ROW) {
      stamp(mode, table, low, high);
    } else {
      stamp(
          mode == Touch.Mode.READ ? mode : Touch.Mode.WRITE,
          granularity == Plan.Granularity.TABLE ? table : everyTable,
          Long.MIN_VALUE,
          Long.MAX_VALUE);
    }
  }

  private void stamp(Touch.Mode mode, int table, long low, long high) {
    stamps.touch(mode, table, low, high);
    uses[table] |= Survey.bitOf(mode, low, high);
    accesses += Survey.cells(low, high, Survey.level(low, high));
  }

  private int tableNumber(String name) {
    return tables.computeIfAbsent(name, _ -> tables.size());
  }
}
