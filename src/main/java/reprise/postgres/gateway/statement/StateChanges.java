package reprise.postgres.gateway.statement;

import java.util.HashSet;
import java.util.Set;
import reprise.postgres.sql.text.Tokens;
import reprise.sqltext.Lexer;

/** Tells which texts may change a session's state. Each that cannot is read only once. */
public final class StateChanges {
  private static final int MAX_KEPT_CHARS = 1 << 20;
  private static final Set<String> PLAIN_COMMANDS =
      Tokens.words(
          "select values table with ( insert update delete merge copy call lock show"
              + " begin start commit end rollback abort savepoint release");

  private final Set<String> stateful;
  private final Set<String> harmless = new HashSet<>();
  private long keptChars;

  public StateChanges(Set<String> stateful) {
    this.stateful = stateful;
  }

  public boolean mayComeFrom(String text) {
    if (harmless.contains(text)) {
      return false;
    }
    if (ParseCost.isLarge(text)
        || !Lexer.statements(text).stream().map(Tokens::of).allMatch(this::isHarmless)) {
      return true;
    }
    keptChars += text.length();
    if (keptChars <= MAX_KEPT_CHARS) {
      harmless.add(text);
    }
    return false;
  }

  private boolean isHarmless(Tokens sql) {
    return sql.isAny(0, PLAIN_COMMANDS)
        && sql.list().stream().noneMatch(it -> stateful.contains(it.name()));
  }
}
