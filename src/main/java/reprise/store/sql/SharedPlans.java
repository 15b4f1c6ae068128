package reprise.store.sql;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reprise.pgtypes.PgType;
import reprise.store.sql.StatementShape.Compiled;
import reprise.store.sql.table.Column;
import reprise.store.sql.table.StoreCatalog;
import reprise.store.sql.table.StoreTable;

/**
 * Lets statements share one plan's expressions if they differ only in their table's name, as those
 * on partitions or on tenants' tables do. A plan is dozens of objects, and thousands of plans do
 * not fit in a core's cache.
 */
final class SharedPlans {
  private static final int MAX_FORMS = 1024;
  private static final Pattern WORD = Pattern.compile("\\w+");

  private final Map<Form, First> plans = new HashMap<>();

  /** All that a plan depends on but the name, with the text on either side of it. */
  private record Form(
      String before,
      String after,
      List<Column> columns,
      List<Integer> key,
      boolean inline,
      List<PgType> given) {}

  /** The plan that was made first for a form. */
  private record First(StoreTable table, TablePlan plan, Compiled compiled) {}

  void clear() {
    plans.clear();
  }

  /** {@code table} is the statement's own. */
  Compiled compile(
      String sql,
      StoreTable table,
      StoreCatalog catalog,
      boolean inline,
      List<PgType> given,
      Supplier<Compiled> compiler) {
    Form form = formOf(sql, table, inline, given);
    First first = form == null ? null : plans.get(form);
    if (first != null) {
      return new Compiled(
          catalog.version,
          inline,
          first.compiled.given(),
          first.plan.on(new StoreTable(table.name(), first.table.columns(), first.table.key())),
          first.compiled.program(),
          first.compiled.parameterTypes(),
          List.of(StoreCatalog.definition(table.name())));
    }
    Compiled compiled = compiler.get();
    // A plan that draws from a sequence depends on that one's definition too.
    if (form != null
        && compiled.definitions().size() == 1
        && compiled.plan() instanceof TablePlan plan) {
      if (plans.size() == MAX_FORMS) {
        plans.clear();
      }
      plans.put(form, new First(table, plan, compiled));
    }
    return compiled;
  }

  /** Null unless the name stands in the text just once, and so means nothing else there. */
  private static @Nullable Form formOf(
      String sql, StoreTable table, boolean inline, List<PgType> given) {
    String name = table.name();
    int at = sql.indexOf(name);
    if (sql.length() > StatementShape.LONG_TEXT || at < 0 || !WORD.matcher(name).matches()) {
      return null;
    }
    String before = sql.substring(0, at);
    String after = sql.substring(at + name.length());
    return (before + ' ' + after).toLowerCase(Locale.ROOT).contains(name.toLowerCase(Locale.ROOT))
        ? null
        : new Form(before, after, table.columns(), table.key(), inline, given);
  }
}
