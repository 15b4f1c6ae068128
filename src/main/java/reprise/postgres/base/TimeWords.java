package reprise.postgres.base;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import reprise.postgres.raw.CopyData;
import reprise.postgres.text.CopiedTimes;
import reprise.postgres.text.Tokens;

/** Searches a base for words such as {@code now}. */
public record TimeWords(List<Parts.Load> loads, Archive base) {
  /** The columns that have one. It reads all of the table's rows. */
  public Set<String> in(String table) {
    Tokens wanted = Tokens.of(table);
    var found = new HashSet<String>();
    for (Parts.Load load : loads) {
      Tokens target = Tokens.of(load.target());
      if (target.name(0).equals(wanted.name(0))
          && target.name(2).equals(wanted.name(2))
          && target.is(3, "(")) {
        found.addAll(search(load, target.inside(3).split(",")));
      }
    }
    return found;
  }

  private List<String> search(Parts.Load load, List<Tokens> columns) {
    List<CopiedTimes> times = columns.stream().map(_ -> new CopiedTimes()).toList();
    int column = 0;
    for (int part : load.parts()) {
      byte[] rows = CopyData.unpack(base.parts().apply(part - 1));
      int start = 0;
      for (int i = 0; i < rows.length; i++) {
        if (rows[i] == '\t' || rows[i] == '\n') {
          times.get(column).add(rows, start, i + 1 - start);
          column = rows[i] == '\t' ? column + 1 : 0;
          start = i + 1;
        }
      }
      times.get(column).add(rows, start, rows.length - start);
    }
    return IntStream.range(0, columns.size())
        .filter(i -> times.get(i).found())
        .mapToObj(i -> columns.get(i).name(0))
        .toList();
  }
}
