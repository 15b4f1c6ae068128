package reprise.postgres.proxy;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import reprise.postgres.text.Sql;
import reprise.postgres.text.Tokens;
import reprise.postgres.text.Verb;
import reprise.sqltext.Lexer;

/** A Query message's text, cut where each statement begins. The parts add up to the whole. */
final class SimpleQuery {
  private static final Set<String> READING_SETTINGS =
      Tokens.words("client_encoding names standard_conforming_strings");

  final Sql whole;
  final List<String> parts = new ArrayList<>(1);
  private final boolean innerSemicolon;

  SimpleQuery(Sql whole) {
    this.whole = whole;
    String text = whole.text();
    int semicolon = text.indexOf(';');
    innerSemicolon = semicolon >= 0 && semicolon < text.stripTrailing().length() - 1;
    int from = 0;
    if (innerSemicolon) {
      Tokens tokens = Tokens.of(text);
      int next = 0;
      for (String statement : Lexer.statements(text)) {
        boolean first = next == 0;
        while (tokens.is(next, ";")) {
          next++;
        }
        if (!first) {
          parts.add(text.substring(from, tokens.get(next).start()));
          from = tokens.get(next).start();
        }
        next += Tokens.of(statement).size();
      }
    }
    parts.add(text.substring(from));
  }

  boolean isSingle() {
    return parts.size() == 1;
  }

  boolean mayWriteTo(Set<String> tables) {
    if (tables.isEmpty()) {
      return false;
    }
    Tokens sql = Tokens.of(whole.text());
    return IntStream.range(0, sql.size())
        .anyMatch(
            i ->
                tables.contains(sql.name(i))
                    && (sql.is(sql.lead(i), "update")
                        || sql.is(sql.lead(i) - 1, "insert", "into")
                        || sql.is(sql.lead(i) - 1, "delete", "from")));
  }

  /** Whether the server would read the parts, one by one, as it reads the whole at once. */
  boolean canBeSplit(ReportedSettings settings) {
    if (innerSemicolon && whole.text().contains("\\'") && !settings.hasPlainBackslashes()) {
      return false;
    }
    if (isSingle()) {
      return true;
    }
    boolean delicate = !isAscii() || whole.text().contains("\\");
    return parts.stream()
        .map(Tokens::of)
        .noneMatch(
            sql -> Verb.of(sql) == Verb.TWO_PHASE || (delicate && changesReading(sql, settings)));
  }

  private static boolean changesReading(Tokens sql, ReportedSettings settings) {
    int last = sql.find(0, Set.of(";")) - 1;
    return sql.is(0, "set")
        && sql.hasAny(READING_SETTINGS)
        && !settings.readsWith(sql.name(last) + sql.string(last));
  }

  boolean isAscii() {
    return whole.text().chars().allMatch(c -> c < 0x80);
  }
}
