package reprise.postgres.analysis.walk;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.window.TemporaryVersions;
import reprise.postgres.analysis.window.WindowCatalog;

/**
 * A capture's {@link Schema}, as its statements and catalogs come in. After each stretch, it is
 * what it would be for a capture that ended there. Nothing may use the schema while it takes one.
 */
public final class WindowSchema {
  private static final int MAX_DEFINITIONS = 100_000;

  /** What says where a table's rows lie among the objects. */
  private record Form(Table table, List<List<Object>> key, Set<String> namesakes) {
    static Form of(Table table) {
      return new Form(
          table,
          table.key().stream().map(it -> List.<Object>of(it.name(), it.type())).toList(),
          table.namesakes == null ? Set.of() : Set.copyOf(table.qualifiedNames()));
    }

    /** With no key, a statement touches all rows, wherever a key puts them. */
    boolean fits(Form later) {
      return table == later.table
          && namesakes.equals(later.namesakes)
          && (key.isEmpty() || later.key.isEmpty() || key.equals(later.key));
    }
  }

  private final Catalog start;
  private final BusyColumns busy = new BusyColumns();
  private final TemporaryVersions temporary;
  private final Set<String> definitions = new LinkedHashSet<>();

  /** By the name of each relation, the latest of its forms that has a key, or else its latest. */
  private final Map<String, Form> forms = new LinkedHashMap<>();

  private Catalog latest;
  private @Nullable Schema schema;
  private @Nullable String misfit;

  public WindowSchema(Catalog start) {
    this.start = start;
    latest = start;
    temporary = new TemporaryVersions(start.parser());
  }

  /** It has one once it has taken a stretch, and keeps that. */
  public Schema schema() {
    return Objects.requireNonNull(schema);
  }

  /**
   * Takes further statements' texts, and a catalog from after them. Returns whether that has
   * changed any definition.
   */
  public boolean take(Catalog now, Stream<String> statements) {
    misfit = null;
    int known = definitions.size();
    Map<String, List<Catalog.Routine>> routines = temporary.byName();
    statements.filter(it -> !temporary.take(it)).forEachOrdered(this::note);
    if (schema != null
        && known == definitions.size()
        && now.equals(latest)
        && routines.equals(temporary.byName())) {
      return false;
    }
    latest = now;
    WindowCatalog window = DeepStack.call(() -> new WindowCatalog(start, now, definitions));
    if (schema == null) {
      schema = new Schema(start, now, window.catalog(), window.learned, temporary.byName());
    } else {
      schema.define(now, window.catalog(), window.learned, temporary.byName());
    }
    schema.tables.forEach(this::noteForm);
    return true;
  }

  /** A relation whose rows the latest stretch has made other objects, if there is one. */
  public Optional<String> misfit() {
    return Optional.ofNullable(misfit);
  }

  /**
   * Finds the schema's common statements, and by those gives tables further busy columns. Returns
   * those tables. {@code since} is as for {@link Table#addBusyColumns}.
   */
  public Set<Table> chooseBusyColumns(long since) {
    return busy.mark(schema(), since);
  }

  private void note(String statement) {
    if (!busy.count(statement)
        && definitions.size() < MAX_DEFINITIONS
        && WindowCatalog.mayLearnFrom(statement)) {
      definitions.add(statement);
    }
  }

  private void noteForm(String relation, Table table) {
    Form now = Form.of(table);
    Form earlier = forms.get(relation);
    boolean fits = earlier == null || earlier.fits(now);
    if (!fits) {
      misfit = relation;
    }
    if (earlier == null || !fits || !now.key.isEmpty()) {
      forms.put(relation, now);
    }
  }
}
