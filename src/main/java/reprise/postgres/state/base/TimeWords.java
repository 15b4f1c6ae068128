package reprise.postgres.state.base;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import reprise.model.SerializableFunction;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.footprint.StoredTimes;
import reprise.postgres.raw.CopyData;
import reprise.postgres.sql.text.CopiedTimes;
import reprise.postgres.sql.text.TimeWordParts;
import reprise.postgres.state.describe.BaseParts;

/** Searches a base for words such as {@code now}, and for their parts. */
public record TimeWords(List<BaseParts.Load> loads, Archive base) {
  /** For a base whose rows were not copied, so that any column may have one. */
  public static SerializableFunction<String, Set<StoredTimes.Found>> anywhereIn(Catalog catalog) {
    return table ->
        catalog.relations().stream()
            .filter(it -> it.qualified().equals(table))
            .flatMap(it -> it.columns().stream())
            .map(it -> new StoredTimes.Found(it.name(), TimeWordParts.WHOLE))
            .collect(Collectors.toSet());
  }

  /** It reads all of the table's rows. */
  public Set<StoredTimes.Found> in(String table) {

    var found = new HashSet<StoredTimes.Found>();
    for (BaseParts.Load load : loads) {
      if (load.isOf(table)) {
        found.addAll(search(load, load.columns()));
      }
    }
    return found;
  }

  private Set<StoredTimes.Found> search(BaseParts.Load load, List<String> names) {
    List<CopiedTimes> times = names.stream().map(_ -> new CopiedTimes()).toList();
    var found = new HashSet<StoredTimes.Found>();
    int column = 0;
    for (int part : load.parts()) {
      byte[] rows = CopyData.unpack(base.parts().apply(part - 1));
      int start = 0;
      for (int i = 0; i < rows.length; i++) {
        if (rows[i] == '\t' || rows[i] == '\n') {
          times.get(column).add(rows, start, i + 1 - start);
          String text = TimeWordParts.of(rows, start, i);
          if (!text.isEmpty()) {
            found.add(new StoredTimes.Found(names.get(column), text));
          }
          column = rows[i] == '\t' ? column + 1 : 0;
          start = i + 1;
        }
      }
      times.get(column).add(rows, start, rows.length - start);
    }
    IntStream.range(0, names.size())
        .filter(i -> times.get(i).found())
        .forEach(i -> found.add(new StoredTimes.Found(names.get(i), TimeWordParts.WHOLE)));
    return found;
  }
}
