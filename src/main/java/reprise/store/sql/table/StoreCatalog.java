package reprise.store.sql.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Failure;
import reprise.model.Touch;
import reprise.pgtypes.PgType;
import reprise.pgtypes.SqlError;
import reprise.store.kv.Row;
import reprise.store.sql.syntax.TypeName;

/** One version of the schema. It is stored as a row for each relation, keyed by its name. */
public final class StoreCatalog {
  /** Covers the definitions, and the keys and rows of their tables. */
  private static final int FORMAT = 1;

  private static final int PAGE_ROWS = 1024;

  private final SortedMap<String, Relation> relations;

  /** Stands for this version in a cache, without keeping the definitions in memory. */
  public final Object version = new Object();

  private StoreCatalog(SortedMap<String, Relation> relations) {
    this.relations = relations;
  }

  public static CompletableFuture<StoreCatalog> load(TableView stored) {
    return new StoreCatalog(new TreeMap<>()).loadFrom(stored, new byte[0]);
  }

  /**
   * A read of what a name stands for, or of its absence. A schema change writes the whole key line,
   * so any point will do, and rows hardly ever sit at this one.
   */
  public static Touch definition(String name) {
    return Touch.row(Touch.Mode.READ, name, Long.MIN_VALUE);
  }

  public @Nullable Relation find(String name) {
    return relations.get(name);
  }

  public <T extends Relation> T require(String name, Class<T> kind) {
    Relation relation = relations.get(name);
    if (relation == null) {
      throw new SqlError(SqlError.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist");
    }
    if (!kind.isInstance(relation)) {
      throw new SqlError(
          SqlError.WRONG_OBJECT_TYPE,
          "\"" + name + "\" is not a " + (kind == StoreTable.class ? "table" : "sequence"));
    }
    return kind.cast(relation);
  }

  public List<StoreTable> tables() {
    return relations.values().stream()
        .filter(StoreTable.class::isInstance)
        .map(StoreTable.class::cast)
        .toList();
  }

  public List<Sequence> ownedBy(String table) {
    var owned = new ArrayList<Sequence>();
    for (Relation relation : relations.values()) {
      if (relation instanceof Sequence sequence && sequence.owner().equals(table)) {
        owned.add(sequence);
      }
    }
    return owned;
  }

  /** Writes a definition, or removes it if null, and returns the next version. */
  StoreCatalog change(TableView stored, String name, @Nullable Relation relation) {
    var changed = new TreeMap<>(relations);
    changed.compute(name, (_, _) -> relation);
    stored.put(name.getBytes(UTF_8), relation == null ? null : encode(relation));
    return new StoreCatalog(changed);
  }

  private CompletableFuture<StoreCatalog> loadFrom(TableView stored, byte[] from) {
    return stored
        .page(from, null, PAGE_ROWS, false)
        .thenCompose(
            page -> {
              for (Row row : page.rows()) {
                // Interned, so that maps by table name seldom compare characters.
                String name = new String(row.key(), UTF_8).intern();
                relations.put(name, decode(name, new ByteReader(row.value())));
              }
              byte[] next = page.next();
              return next == null
                  ? CompletableFuture.completedFuture(this)
                  : loadFrom(stored, next);
            });
  }

  /** {@link reprise.store.kv.Counters} reads the first three fields too. */
  private static byte[] encode(Relation relation) {
    var out = new ByteWriter().int8(FORMAT).bool(relation instanceof StoreTable);
    switch (relation) {
      case Sequence(_, long generation, long start, long increment, String owner) ->
          out.varint(generation).varint(start).varint(increment).string(owner);
      case StoreTable(_, List<Column> columns, List<Integer> key) -> {
        out.varint(columns.size());
        for (Column column : columns) {
          TypeName type = column.declared();
          out.string(column.name()).varint(type.type().oid).signed(type.limit());
          out.signed(type.scale()).bool(column.notNull());
          out.string(column.defaultSql() == null ? "" : column.defaultSql());
        }
        key.forEach(out::varint);
      }
    }
    return out.toArray();
  }

  private static Relation decode(String name, ByteReader in) {
    int format = in.int8();
    if (format != FORMAT) {
      throw Failure.refused("\"" + name + "\" is in format " + format + ", of another release");
    }
    if (!in.bool()) {
      return new Sequence(name, in.varint(), in.varint(), in.varint(), in.string());
    }
    var columns = new ArrayList<Column>();
    for (int left = in.count(); left > 0; left--) {
      String column = in.string();
      PgType type = PgType.of(in.smallVarint()).orElseThrow();
      var declared = new TypeName(type, (int) in.signed(), (int) in.signed());
      boolean notNull = in.bool();
      String defaultSql = in.string();
      columns.add(new Column(column, declared, notNull, defaultSql.isEmpty() ? null : defaultSql));
    }
    var key = new ArrayList<Integer>();
    while (in.hasMore()) {
      key.add(in.smallVarint());
    }
    return new StoreTable(name, columns, key);
  }
}
