package reprise.store.sql.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import reprise.pgtypes.PgType;
import reprise.pgtypes.SqlError;
import reprise.store.sql.syntax.StoreCommand.ColumnDefinition;

/** Parses changes to the schema. */
final class DdlParser {
  private static final Map<String, PgType> SERIALS =
      Map.of(
          "smallserial", PgType.INT2,
          "serial2", PgType.INT2,
          "serial", PgType.INT4,
          "serial4", PgType.INT4,
          "bigserial", PgType.INT8,
          "serial8", PgType.INT8);

  private final TokenCursor in;
  private final ExpressionParser expressions;

  DdlParser(TokenCursor in, ExpressionParser expressions) {
    this.in = in;
    this.expressions = expressions;
  }

  StoreCommand.Ddl ddl() {
    if (in.take("create", "table") || in.take("create", "unlogged", "table")) {
      return createTable();
    } else if (in.take("create", "sequence")) {
      return createSequence();
    } else if (in.take("drop", "table")) {
      return drop(false);
    } else if (in.take("drop", "sequence")) {
      return drop(true);
    } else if (in.take("truncate")) {
      return truncate();
    } else if (in.take("alter", "table")) {
      return alterTable();
    }
    String verb = in.next().text();
    throw in.unsupportedAfter(in.take("unique") ? verb + " unique" : verb);
  }

  private StoreCommand.Ddl createTable() {
    boolean ifMissing = in.take("if", "not", "exists");
    String name = in.relation();
    if (!in.take("(")) {
      throw in.unsupportedAfter("create table");
    }
    if (in.sees(")")) {
      throw SqlError.unsupported("a table with no columns");
    }
    var columns = new ArrayList<ColumnDefinition>();
    var keys = new ArrayList<List<String>>();
    do {
      if (in.seesName()) {
        columns.add(column(keys));
      } else {
        skipConstraintName();
        keys.add(primaryKey());
      }
    } while (in.take(","));
    in.expect(")");
    // Storage parameters tune PostgreSQL's pages, and change no result.
    if (in.take("with", "(")) {
      while (!in.atEnd() && !in.sees(")")) {
        in.next();
      }
      in.expect(")");
    }
    return new StoreCommand.CreateTable(name, ifMissing, columns, keys);
  }

  private ColumnDefinition column(List<List<String>> keys) {
    String name = in.name();
    PgType serialType = SERIALS.get(in.peek().name());
    if (serialType != null) {
      in.next();
    }
    TypeName type = serialType != null ? TypeName.of(serialType) : expressions.type();
    boolean serial = serialType != null;
    boolean notNull = serial;
    boolean nullable = false;
    String defaultSql = null;
    while (true) {
      skipConstraintName();
      if (in.take("not", "null")) {
        notNull = true;
      } else if (in.take("null")) {
        nullable = true;
      } else if (in.take("primary", "key")) {
        keys.add(List.of(name));
      } else if (!in.take("default")) {
        break;
      } else if (serial || defaultSql != null) {
        throw new SqlError(SqlError.SYNTAX, "multiple default values for column \"" + name + "\"");
      } else {
        defaultSql = in.sourceOf(expressions::defaultValue);
      }
    }
    if (notNull && nullable) {
      throw new SqlError(SqlError.SYNTAX, "column \"" + name + "\" is both NULL and NOT NULL");
    }
    return new ColumnDefinition(name, type, serial, notNull, defaultSql);
  }

  private StoreCommand.Ddl createSequence() {
    boolean ifMissing = in.take("if", "not", "exists");
    String name = in.relation();
    long start = 1;
    long increment = 1;
    while (!in.atEnd()) {
      if (in.take("start", "with") || in.take("start")) {
        start = in.integer();
      } else if (in.take("increment", "by") || in.take("increment")) {
        increment = in.integer();
      } else {
        throw in.unsupportedAfter("create sequence with");
      }
    }
    if (increment < 0) {
      throw SqlError.unsupported("a descending sequence");
    }
    if (start < 1 || increment == 0) {
      throw new SqlError(SqlError.INVALID_VALUE, "START and INCREMENT must be at least 1");
    }
    return new StoreCommand.CreateSequence(name, ifMissing, start, increment);
  }

  private StoreCommand.Ddl drop(boolean sequences) {
    boolean ifExists = in.take("if", "exists");
    List<String> names = in.list(in::relation);
    return new StoreCommand.Drop(sequences, names, ifExists, cascades());
  }

  private StoreCommand.Ddl truncate() {
    in.take("table");
    List<String> tables = in.list(in::relation);
    boolean restart = !in.take("continue", "identity") && in.take("restart", "identity");
    cascades();
    return new StoreCommand.Truncate(tables, restart);
  }

  private StoreCommand.Ddl alterTable() {
    if (in.sees("if", "exists")) {
      throw SqlError.unsupported("ALTER TABLE IF EXISTS");
    }
    String table = in.relation();
    if (!in.take("add")) {
      throw in.unsupportedAfter("alter table");
    }
    skipConstraintName();
    if (in.seesName() || in.sees("column")) {
      throw SqlError.unsupported("ALTER TABLE ADD COLUMN");
    }
    List<String> key = primaryKey();
    if (in.sees(",")) {
      throw SqlError.unsupported("ALTER TABLE with several actions");
    }
    return new StoreCommand.AddPrimaryKey(table, key);
  }

  private List<String> primaryKey() {
    in.expect("primary", "key");
    return in.parenthesized(in::name);
  }

  private void skipConstraintName() {
    if (in.take("constraint")) {
      in.name();
    }
  }

  private boolean cascades() {
    return !in.take("restrict") && in.take("cascade");
  }
}
