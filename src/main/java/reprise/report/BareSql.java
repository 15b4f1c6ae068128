package reprise.report;

import java.util.List;
import java.util.Set;
import reprise.model.Statement;
import reprise.sqltext.EscapedQuotes;
import reprise.sqltext.Token;

/** Takes the values and comments out of SQL. */
final class BareSql {
  private static final Set<String> SWITCHES = Set.of("on", "off", "default", "none", "local");
  private static final Set<String> BEFORE_SETTINGS_VALUE =
      Set.of("=", "to", "role", "authorization", "zone");
  private static final Set<String> ON_CHANNELS = Set.of("listen", "unlisten", "notify");
  private static final Set<String> HAVE_SETTINGS = Set.of("function", "procedure", "routine");

  private BareSql() {}

  static String of(String text) {
    List<Token> tokens = EscapedQuotes.sureTokens(text);
    var bare =
        new StringBuilder(text.startsWith(Statement.ON_A_REPLICA) ? Statement.ON_A_REPLICA : "");
    int first = 0;
    boolean ofRoutine = false;
    boolean inSet = false;
    boolean inValue = false;
    for (int i = 0; i < tokens.size(); i++) {
      Token token = tokens.get(i);
      boolean isValue =
          switch (token.kind()) {
            case NUMBER, STRING, PREFIXED, UNTERMINATED -> true;
            case WORD -> inValue && !token.is("to") && !SWITCHES.contains(token.name());
            case QUOTED_NAME -> inValue || ON_CHANNELS.contains(tokens.get(first).name());
            case PARAMETER, SYMBOL -> false;
          };
      bare.append(i > 0 && token.start() > tokens.get(i - 1).end() ? " " : "");
      bare.append(isValue ? "?" : token.text());
      if (token.is(";")) {
        first = i + 1;
        ofRoutine = inSet = inValue = false;
      } else {
        // SET takes a name as its value too.
        ofRoutine |= i - first < 4 && HAVE_SETTINGS.stream().anyMatch(token::is);
        inSet |= token.is("set") && (i == first || ofRoutine);
        inValue |= inSet && BEFORE_SETTINGS_VALUE.stream().anyMatch(token::is);
      }
    }
    return bare.toString();
  }
}
