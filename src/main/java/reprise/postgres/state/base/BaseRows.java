package reprise.postgres.state.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.tables.TracedRows;
import reprise.postgres.raw.CopyData;
import reprise.postgres.state.describe.BaseParts;

/** Reads some columns of the rows in a base whose encoding is UTF-8. */
public final class BaseRows implements TracedRows.Base {
  private static final int READS_AT_ONCE = 4;

  private final Map<List<String>, List<BaseParts.Load>> byTable;
  private final Archive base;

  public BaseRows(List<BaseParts.Load> loads, Archive base) {
    this.base = base;
    byTable =
        loads.stream().collect(Collectors.groupingBy(it -> BaseParts.Load.nameIn(it.target())));
  }

  @Override
  public boolean has(String table, long mostBytes) {
    List<BaseParts.Load> own = loadsOf(table);
    return !own.isEmpty()
        && own.stream().mapToLong(it -> it.parts().size()).sum() * Dump.PART_BYTES <= mostBytes;
  }

  @Override
  public boolean read(String table, List<String> columns, Consumer<@Nullable String[]> rows) {
    List<BaseParts.Load> own = loadsOf(table);
    if (!own.stream().allMatch(it -> it.columns().containsAll(columns))) {
      return false;
    }
    for (BaseParts.Load load : own) {
      var reader =
          new Reader(
              load.columns().stream().mapToInt(columns::indexOf).toArray(), columns.size(), rows);
      load.parts().stream()
          .gather(
              Gatherers.mapConcurrent(
                  READS_AT_ONCE, part -> CopyData.unpack(base.parts().apply(part - 1))))
          .forEachOrdered(reader::take);
    }
    return true;
  }

  private List<BaseParts.Load> loadsOf(String table) {
    return byTable.getOrDefault(BaseParts.Load.nameIn(table), List.of());
  }

  /** Reads the text of a COPY, which may be cut anywhere. */
  private static final class Reader {
    /** For each column, its place among those that are wanted, or -1. */
    private final int[] places;

    private final @Nullable String[] row;
    private final Consumer<@Nullable String[]> rows;
    private byte[] cell = new byte[64];
    private int length;
    private int column;
    private boolean escaped;
    private boolean isNull;

    Reader(int[] places, int wanted, Consumer<@Nullable String[]> rows) {
      this.places = places;
      this.rows = rows;
      row = new String[wanted];
    }

    void take(byte[] text) {
      for (byte next : text) {
        if (next == '\t' || next == '\n') {
          endCell(next == '\n');
        } else if (places[column] >= 0) {
          add(next);
        }
      }
    }

    private void add(byte next) {
      if (next == '\\' && !escaped) {
        escaped = true;
        return;
      }
      int control = escaped ? "btnvfr".indexOf(next) : -1;
      isNull |= escaped && next == 'N';
      escaped = false;
      cell = length < cell.length ? cell : Arrays.copyOf(cell, 2 * length);
      cell[length++] = control < 0 ? next : (byte) ('\b' + control);
    }

    private void endCell(boolean endsRow) {
      if (places[column] >= 0) {
        row[places[column]] = isNull ? null : new String(cell, 0, length, UTF_8);
        length = 0;
        isNull = false;
      }
      column = endsRow ? 0 : column + 1;
      if (endsRow) {
        rows.accept(row);
      }
    }
  }
}
