package reprise.postgres.sql.text;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reprise.sqltext.Token;

/**
 * A statement that uses {@code xmin} only as a row's version: it returns it, or writes or locks a
 * row on the condition that it still has a given one.
 */
public final class RowVersions {
  private static final String XMIN = "xmin";
  private static final int XID = 28;
  private static final Set<String> WRITES = Tokens.words("insert update delete");
  private static final Set<String> COMBINES =
      Tokens.words("distinct group union intersect except natural using");
  private static final Set<String> AFTER_LIST = Tokens.words("from into ;");
  private static final Set<String> AFTER_CONDITION = Tokens.words("returning order limit for ;");
  private static final Set<String> HIDE_AN_AND = Tokens.words("or between case");
  private static final Set<String> BEFORE_TABLE = Tokens.words("from join into update");
  private static final Set<String> TEXTS = Tokens.words("text varchar");
  private static final Set<String> CASTS =
      Tokens.words("text varchar xid bigint int8 int integer int4 oid");

  private final Tokens sql;

  /** The names by which a version goes, and the tokens that are known to be harmless. */
  private final Set<String> names = new HashSet<>(Set.of(XMIN));

  private final Set<Token> harmless = new HashSet<>();
  private final List<Tokens> checks = new ArrayList<>(1);

  /** The places of the result's versions that are cast. Negative ones count from its end. */
  private final List<Integer> cast = new ArrayList<>(0);

  private int bare;

  /** Whether it may use a version without its name. */
  private boolean usedUnnamed;

  /** The first tokens of the lists' items such as {@code t.*}. */
  private final Set<Token> expanded = new HashSet<>();

  private RowVersions(Tokens sql) {
    this.sql = sql;
  }

  /** Null unless it is such a statement. */
  public static @Nullable RowVersions of(Tokens sql) {
    // Neither a gateway nor a replay sees the text that an EXECUTE runs.
    if (!hasXmin(sql)
        || !(sql.is(0, "select") || sql.isAny(0, WRITES))
        || sql.has(";", "execute")) {
      return null;
    }
    var versions = new RowVersions(sql);
    return versions.read() ? versions : null;
  }

  /** The text, with each of its checks giving this answer for any row. */
  public static String decided(String text, boolean holds) {
    RowVersions versions = of(Tokens.of(text));
    var out = new StringBuilder(text);
    for (Tokens check : versions == null ? List.<Tokens>of() : versions.checks.reversed()) {
      out.insert(check.list().getLast().end(), holds ? ") IS NOT NULL" : ") IS NULL AND false");
      out.insert(check.get(0).start(), '(');
    }
    return out.toString();
  }

  /** As {@link #of}, but null if a cast may hide that a column of this name is a view's own. */
  public static @Nullable RowVersions ofTables(Tokens sql, Set<String> tables) {
    RowVersions versions = of(sql);
    return versions == null
            || versions.cast.isEmpty()
            || IntStream.range(0, sql.size())
                .filter(i -> sql.isAny(i, BEFORE_TABLE) && !sql.is(i - 1, "for"))
                .allMatch(i -> tables.contains(sql.name(sql.is(i + 2, ".") ? i + 3 : i + 1)))
        ? versions
        : null;
  }

  public boolean areChecked() {
    return !checks.isEmpty();
  }

  /** The result's columns that hold versions, given the types of all. */
  public List<Integer> columns(List<Integer> types) {
    boolean onlyVersions = Collections.frequency(types, XID) <= bare;
    return IntStream.range(0, types.size())
        .filter(
            i ->
                (onlyVersions && types.get(i) == XID)
                    || cast.contains(i)
                    || cast.contains(i - types.size()))
        .boxed()
        .toList();
  }

  /** Whether a result with these types may show one. */
  public boolean mayBeAmong(List<Integer> types) {
    return !cast.isEmpty() || types.contains(XID);
  }

  private boolean read() {
    if (!sql.is(0, "select")) {
      readList(sql, sql.find(0, Set.of("returning")), true);
    } else if (!sql.hasAny(COMBINES) && !sql.has("into")) {
      var aliases = new ArrayList<Integer>();
      // A subquery's names come into use ahead of it.
      for (int i = sql.size() - 1; i > 0; i--) {
        if (sql.is(i, "(", "select")
            && (sql.is(i - 1, "from") || sql.is(i - 1, "join") || sql.is(i - 1, "lateral"))) {
          readList(sql.inside(i), 0, false);
          int after = i + sql.inside(i).size() + 2;
          aliases.add(sql.is(after, "as") ? after + 1 : after);
        }
      }
      usedUnnamed |= bare > 0 && aliases.stream().anyMatch(this::hidesColumnNames);
      readList(sql, 0, true);
    }
    int where = sql.find(0, Set.of("where"));
    if (where < sql.size()
        && (sql.is(0, "update")
            || sql.is(0, "delete")
            || (sql.is(0, "select") && sql.find(where, Set.of("for")) < sql.size()))) {
      readCondition(sql.slice(where + 1, sql.find(where, AFTER_CONDITION)));
    }
    return !usedUnnamed
        && IntStream.range(0, sql.size())
            .allMatch(i -> !names.contains(sql.name(i)) || harmless.contains(sql.get(i)));
  }

  /** Whether the subquery with its alias there has its columns renamed, or its whole row used. */
  private boolean hidesColumnNames(int alias) {
    String name = sql.name(alias);
    return !name.isEmpty()
        && (sql.is(alias + 1, "(")
            || IntStream.range(0, sql.size())
                .filter(i -> i != alias && sql.name(i).equals(name) && !sql.is(i - 1, "as"))
                .filter(i -> !sql.is(i + 1, ".") || sql.is(i + 2, "*"))
                .anyMatch(i -> !expanded.contains(sql.get(i))));
  }

  private static boolean sortsByPosition(Tokens query) {
    int order = query.find(0, Set.of("order"));
    return query.is(order, "order", "by")
        && query.from(order + 2).split(",").stream().anyMatch(it -> it.is(0, Token.Kind.NUMBER));
  }

  private void readList(Tokens query, int keyword, boolean outermost) {
    if (keyword >= query.size()) {
      return;
    }
    List<Tokens> items = query.slice(keyword + 1, query.find(keyword, AFTER_LIST)).split(",");
    for (int i = 0; i < items.size(); i++) {
      Tokens item = items.get(i);
      if (item.size() == 3 && item.is(1, ".", "*")) {
        expanded.add(item.get(0));
      }
      boolean renamed = item.is(item.size() - 2, "as");
      Tokens value = renamed ? item.slice(0, item.size() - 2) : item;
      if (isVersion(value)) {
        bare++;
      } else if (!outermost || !isCastVersion(value)) {
        continue;
      } else if (!hasStar(items.subList(0, i))) {
        cast.add(i);
      } else if (!hasStar(items.subList(i, items.size()))) {
        cast.add(i - items.size());
      } else {
        continue;
      }
      harmless.addAll(item.list());
      usedUnnamed |= sortsByPosition(query);
      if (renamed) {
        names.add(item.name(item.size() - 1));
      }
    }
  }

  private void readCondition(Tokens wrapped) {
    Tokens condition = wrapped.unwrapped();
    if (condition.is(0, "select") || condition.find(0, HIDE_AN_AND) < condition.size()) {
      return;
    }
    List<Tokens> parts = condition.split("and");
    if (parts.size() > 1) {
      parts.forEach(this::readCondition);
      return;
    }
    List<Tokens> sides = condition.split("=");
    if (sides.size() == 2 && (compares(sides) || compares(sides.reversed()))) {
      checks.add(condition);
      harmless.addAll(condition.list());
    }
  }

  private boolean compares(List<Tokens> sides) {
    Tokens own = uncast(sides.getFirst());
    Tokens given = uncast(sides.getLast());
    return isVersion(own) && hasXmin(own) && given.size() == 1 && !given.get(0).isName();
  }

  private boolean isVersion(Tokens value) {
    return names.contains(value.name(value.size() - 1))
        && value.size() % 2 == 1
        && IntStream.range(0, value.size() / 2).allMatch(i -> value.is(2 * i + 1, "."));
  }

  private boolean isCastVersion(Tokens value) {
    return isVersion(uncast(value)) && value.hasAny(TEXTS);
  }

  private static Tokens uncast(Tokens wrapped) {
    Tokens value = wrapped.unwrapped();
    int last = value.size() - 1;
    if (value.is(last - 1, "::") && value.isAny(last, CASTS)) {
      return uncast(value.slice(0, last - 1));
    }
    return value.is(0, "cast", "(") && value.is(last - 2, "as") && value.isAny(last - 1, CASTS)
        ? uncast(value.slice(2, last - 2))
        : value;
  }

  private static boolean hasStar(List<Tokens> items) {
    return items.stream().anyMatch(it -> it.is(it.size() - 1, "*"));
  }

  private static boolean hasXmin(Tokens sql) {
    return IntStream.range(0, sql.size()).anyMatch(i -> sql.name(i).equals(XMIN));
  }
}
