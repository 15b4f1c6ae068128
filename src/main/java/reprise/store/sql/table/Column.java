package reprise.store.sql.table;

import org.jspecify.annotations.Nullable;
import reprise.store.sql.syntax.TypeName;

/** A table's column. Its default is an expression's source text. */
public record Column(
    String name, TypeName declared, boolean notNull, @Nullable String defaultSql) {}
