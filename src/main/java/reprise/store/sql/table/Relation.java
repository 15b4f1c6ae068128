package reprise.store.sql.table;

/** What a name in the catalog stands for. */
public sealed interface Relation permits StoreTable, Sequence {
  String name();
}
