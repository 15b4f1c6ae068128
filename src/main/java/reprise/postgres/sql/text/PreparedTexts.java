package reprise.postgres.sql.text;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import reprise.sqltext.Lexer;

/** The text behind each name that a session's PREPAREs have given. */
public final class PreparedTexts {
  private final Map<String, String> texts = new HashMap<>();

  /** {@code earlier} are the queries that held those from before the capture. */
  public PreparedTexts(List<String> earlier) {
    earlier.stream().flatMap(text -> Lexer.statements(text).stream()).forEach(this::note);
  }

  /** Notes the statement if it is a PREPARE. */
  public void note(String text) {
    Tokens sql = Tokens.of(text);
    int body = sql.find(0, Set.of("as")) + 1;
    if (sql.is(0, "prepare") && body < sql.size()) {
      texts.put(sql.name(1), text.substring(sql.get(body).start()));
    }
  }

  /** Returns whether the name was known. */
  public boolean forget(String name) {
    return texts.remove(name) != null;
  }

  public void forgetAll() {
    texts.clear();
  }

  /** Whether it is DISCARD ALL or DEALLOCATE ALL. In quotes, that word is a name. */
  public static boolean dropsAll(Tokens sql) {
    return sql.is(0, "discard", "all")
        || sql.is(0, "deallocate", "all")
        || sql.is(0, "deallocate", "prepare", "all");
  }

  /** The statement that has this name, or empty. */
  public String textOf(String name) {
    return texts.getOrDefault(name, "");
  }

  /** An EXECUTE, behind the statement that it runs. */
  public String expand(String execute) {
    return texts.getOrDefault(Tokens.of(execute).name(1), "SELECT") + "\n;" + execute;
  }
}
