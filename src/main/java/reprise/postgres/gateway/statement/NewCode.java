package reprise.postgres.gateway.statement;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import reprise.postgres.raw.Exposure;
import reprise.postgres.sql.text.Repeatable;
import reprise.postgres.sql.text.Tokens;
import reprise.sqltext.Lexer;

/**
 * A view or routine that a client's query makes, replaces or renames.
 *
 * @param exposure by its own text
 * @param uses the names in that text
 */
public record NewCode(String name, Exposure exposure, Set<String> uses) {
  private static final KeywordPattern WORTH_A_LOOK =
      new KeywordPattern("\\b", "create|rename", "\\b");
  private static final Set<String> KINDS = Tokens.words("view function procedure routine");
  private static final Set<String> BEFORE_KIND =
      Tokens.words("or replace local global temp temporary unlogged recursive materialized");

  /** Reserved words that most queries have. As exposed names they would hide most results. */
  private static final Set<String> KEYWORDS =
      Tokens.words("as select with table from where group order limit and or not in on user");

  public static List<NewCode> in(String query) {
    if (!WORTH_A_LOOK.isIn(query)) {
      return List.of();
    }
    var found = new ArrayList<NewCode>();
    for (String statement : Lexer.statements(query)) {
      Tokens sql = Tokens.of(statement);
      addCommand(sql, found);
      for (int i = 0; sql.is(0, "do") && i < sql.size(); i++) {
        addBlock(Tokens.of(sql.string(i)), found);
      }
    }
    return found;
  }

  private static void addBlock(Tokens body, List<NewCode> found) {
    int at = 0;
    while (at < body.size()) {
      int end = body.is(at, "create") || body.is(at, "alter") ? body.find(at, Set.of(";")) : at;
      addCommand(body.slice(at, end), found);
      at = end + 1;
    }
  }

  private static void addCommand(Tokens sql, List<NewCode> found) {
    if (sql.is(0, "create", "schema")) {
      addElements(sql, found);
      return;
    }
    int kind = 1;
    while (sql.isAny(kind, BEFORE_KIND)) {
      kind++;
    }
    int name =
        kind + (sql.is(kind + 1, "if", "not") ? 4 : sql.is(kind + 1, "if", "exists") ? 3 : 1);
    while (sql.is(name + 1, ".")) {
      name += 2;
    }
    if (sql.is(0, "create") && sql.isAny(kind, KINDS) && isName(sql, name)) {
      found.add(created(sql, name));
    } else if (sql.is(0, "alter") && (sql.isAny(kind, KINDS) || sql.is(kind, "table"))) {
      int rename = sql.find(name + 1, Set.of("rename"));
      if (sql.is(rename, "rename", "to") && isName(sql, rename + 2)) {
        found.add(new NewCode(sql.name(rename + 2), Exposure.NONE, Set.of(sql.name(name))));
      }
    }
  }

  private static void addElements(Tokens schema, List<NewCode> found) {
    int at = schema.find(1, Set.of("create"));
    while (schema.is(at, "create")) {
      int end = schema.find(at + 1, Set.of("create"));
      addCommand(schema.slice(at, end), found);
      at = end;
    }
  }

  private static boolean isName(Tokens sql, int index) {
    boolean qualified = sql.is(index - 1, ".") && !sql.is(index, "as", "select");
    return !sql.name(index).isEmpty() && (qualified || !sql.isAny(index, KEYWORDS));
  }

  private static NewCode created(Tokens sql, int name) {
    Exposure exposure = Exposure.of(sql.text());
    var uses = new HashSet<String>();
    for (int i = name + 1; i < sql.size(); i++) {
      uses.add(sql.name(i));
      if (Repeatable.isBody(sql, i)) {
        Tokens body = Tokens.of(sql.string(i));
        for (int word = 0; word < body.size(); word++) {
          uses.add(body.name(word));
        }
      }
    }
    uses.remove("");
    return new NewCode(
        sql.name(name),
        exposure.or(uses.contains("current_setting") ? Exposure.IN_TEXT : Exposure.NONE),
        uses);
  }
}
