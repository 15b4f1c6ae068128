package reprise.store.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.store.sql.Parsed;

/** A statement as written. */
public sealed interface StoreCommand {
  /** One that the session runs by itself. */
  record Session(Parsed parsed) implements StoreCommand {}

  /** SELECT. */
  record Select(
      List<Output> outputs,
      @Nullable Source from,
      @Nullable SyntaxNode where,
      List<Ordering> orderBy,
      @Nullable SyntaxNode limit,
      @Nullable SyntaxNode offset)
      implements StoreCommand {}

  /** INSERT. With no columns named, the values go to the first ones. */
  record Insert(
      Source into,
      List<String> columns,
      List<List<SyntaxNode>> rows,
      @Nullable OnConflict onConflict,
      List<Output> returning)
      implements StoreCommand {}

  /** UPDATE. */
  record Update(
      Source table, List<SetColumn> set, @Nullable SyntaxNode where, List<Output> returning)
      implements StoreCommand {}

  /** DELETE. */
  record Delete(Source from, @Nullable SyntaxNode where, List<Output> returning)
      implements StoreCommand {}

  /** COPY FROM STDIN. */
  record CopyFrom(String table, List<String> columns, CopyFormat format) implements StoreCommand {}

  /** COPY TO STDOUT. Copying a table is selecting its columns. */
  record CopyTo(Select query, CopyFormat format) implements StoreCommand {}

  /** The one catalog query that pgbench 18 cannot do without: the kind of the relation in $1. */
  record RelationKind() implements StoreCommand {}

  /** A change to the schema. */
  sealed interface Ddl extends StoreCommand {}

  /** CREATE TABLE, with every primary key that it declares. */
  record CreateTable(
      String name, boolean ifMissing, List<ColumnDefinition> columns, List<List<String>> keys)
      implements Ddl {}

  /** CREATE SEQUENCE. */
  record CreateSequence(String name, boolean ifMissing, long start, long increment)
      implements Ddl {}

  /** DROP TABLE or DROP SEQUENCE. */
  record Drop(boolean sequences, List<String> names, boolean ifExists, boolean cascades)
      implements Ddl {}

  /** TRUNCATE. */
  record Truncate(List<String> tables, boolean restartIdentity) implements Ddl {}

  /** ALTER TABLE ADD PRIMARY KEY. */
  record AddPrimaryKey(String table, List<String> columns) implements Ddl {}

  /** A table, and the name that its columns go by. */
  record Source(String table, String alias) {}

  /** An item of a select list or of RETURNING. */
  record Output(SyntaxNode value, @Nullable String alias) {}

  /** An item of ORDER BY. */
  record Ordering(SyntaxNode value, boolean descending, boolean nullsFirst) {}

  /** An item of SET. */
  record SetColumn(String column, SyntaxNode value) {}

  /** ON CONFLICT. An empty {@code set} is DO NOTHING. */
  record OnConflict(List<String> target, List<SetColumn> set, @Nullable SyntaxNode where) {}

  /** A column of CREATE TABLE. Its default is source text, which is how the catalog keeps it. */
  record ColumnDefinition(
      String name, TypeName type, boolean serial, boolean notNull, @Nullable String defaultSql) {}

  /** The options of COPY. */
  record CopyFormat(boolean csv, byte delimiter, byte[] nullText, boolean header) {}
}
