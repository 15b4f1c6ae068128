package reprise.postgres.proxy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.raw.Hazards;
import reprise.postgres.text.Repeatable;
import reprise.postgres.text.Sql;
import reprise.postgres.text.Tokens;
import reprise.postgres.text.Verb;
import reprise.sqltext.Splitter;
import reprise.sqltext.Template;
import reprise.sqltext.Token;

/** A Query message's text, cut where each statement begins. The parts add up to the whole. */
final class SimpleQuery {
  static final Set<String> CONTROL =
      Tokens.words("begin start commit end rollback abort savepoint release");

  private static final Pattern SETS = Pattern.compile("(?i)\\b((re)?set|set_config)\\b");

  /** The server's own view whose rule returns rows. */
  private static final String SETTINGS = "pg_settings";

  private static final Cue NAMES_SETTINGS = new Cue("", SETTINGS, "");

  final Sql whole;
  final List<String> parts = new ArrayList<>(1);

  /** Whether it may write to a table whose rules return rows. */
  final boolean mayAnswer;

  /** Whether it may run a statement from PREPARE. */
  final boolean mayExecute;

  /** Whether the server would read the parts, one by one, as it reads the whole at once. */
  final boolean canBeSplit;

  /** Set if it has several statements, and can be split. */
  final @Nullable Outline outline;

  /** Whether the server may end its strings elsewhere, and so find other statements. */
  private final boolean unclear;

  private final Map<Integer, Prepared> readAhead = new HashMap<>(0);

  SimpleQuery(Sql whole, ReportedSettings settings, Hazards hazards) {
    this.whole = whole;
    String text = whole.text();
    int semicolon = text.indexOf(';');
    boolean innerSemicolon = semicolon >= 0 && semicolon < text.stripTrailing().length() - 1;
    int from = 0;
    if (innerSemicolon) {
      for (Splitter.Span next : Splitter.spans(text).stream().skip(1).toList()) {
        parts.add(text.substring(from, next.start()));
        from = next.start();
      }
    }
    parts.add(text.substring(from));
    Set<String> answering = hazards.answering();
    mayAnswer =
        mayWriteTo(text, answering)
            || (NAMES_SETTINGS.isIn(text) && mayWriteTo(text, Set.of(SETTINGS)));
    mayExecute =
        !answering.isEmpty() && parts.stream().anyMatch(it -> Tokens.of(it).is(0, "execute"));
    unclear = innerSemicolon && text.contains("\\'") && !settings.hasPlainBackslashes();
    canBeSplit = !unclear && (isSingle() || readsAlike(settings, hazards.rereading()));
    outline = isSingle() || !canBeSplit ? null : new Outline(text, settings.hasPlainBackslashes());
  }

  boolean isSingle() {
    return parts.size() == 1;
  }

  /** Whether it may neither end a {@link Pipeline}'s implicit block nor make it a real one. */
  boolean mayLeaveABlockOpen() {
    return (isSingle() || unclear) && !Tokens.of(parts.getFirst()).isAny(0, CONTROL);
  }

  boolean isAscii() {
    return isAscii(whole.text());
  }

  /** Makes a part's statement ahead of its turn. */
  Prepared readAhead(int part) {
    Prepared prepared = statement(part);
    readAhead.put(part, prepared);
    return prepared;
  }

  Prepared statement(int part) {
    Prepared known = readAhead.get(part);
    return known != null ? known : prepared(new Sql(parts.get(part), whole.foreign()));
  }

  static Prepared prepared(Sql sql) {
    var prepared = new Prepared(sql, List.of(), false);
    prepared.template = Template.of(sql.text());
    return prepared;
  }

  static boolean mayWriteTo(String text, Set<String> tables) {
    if (tables.isEmpty()) {
      return false;
    }
    Tokens sql = Tokens.of(text);
    return IntStream.range(0, sql.size())
        .anyMatch(
            i ->
                tables.contains(sql.name(i))
                    && (sql.is(sql.lead(i), "update")
                        || sql.is(sql.lead(i) - 1, "insert", "into")
                        || sql.is(sql.lead(i) - 1, "delete", "from")));
  }

  /** Only a backslash, or a character beyond ASCII, is read by the session's settings. */
  private boolean readsAlike(ReportedSettings settings, Set<String> rereading) {
    boolean delicateFollows = false;
    for (String part : parts.reversed()) {
      Tokens sql = Tokens.of(part);
      if (Verb.of(sql) == Verb.TWO_PHASE
          || (delicateFollows && mayChangeReading(sql, settings, rereading))) {
        return false;
      }
      delicateFollows |= !isAscii(part) || part.contains("\\");
    }
    return true;
  }

  private static boolean mayChangeReading(
      Tokens sql, ReportedSettings settings, Set<String> rereading) {
    Verb verb = Verb.of(sql);
    if (verb.endsTransaction() || verb == Verb.ROLLBACK_TO) {
      return settings.mayReadOtherwiseAfterTheTransaction();
    }
    if (sql.is(0, "reset", "all")) {
      return !settings.readsAsAtLogin();
    }
    String text = sql.canonical();
    if (Hazards.READING_SETTINGS.matcher(text).find() && SETS.matcher(text).find()) {
      int last = sql.find(0, Set.of(";")) - 1;
      return !sql.is(0, "set")
          || sql.has("backslash_quote")
          || !settings.readsWith(sql.name(last) + sql.string(last));
    }
    return IntStream.range(0, sql.size())
        .anyMatch(
            i ->
                rereading.contains(sql.name(i))
                    || setsComputedName(sql, i)
                    || (sql.is(0, "do")
                        && Repeatable.isBody(sql, i)
                        && codeMayChangeReading(sql.string(i), settings, rereading)));
  }

  private static boolean codeMayChangeReading(
      String body, ReportedSettings settings, Set<String> rereading) {
    Tokens code = Tokens.of(body);
    return (code.has("reset", "all") && !settings.readsAsAtLogin())
        || mayChangeReading(code, settings, rereading);
  }

  private static boolean setsComputedName(Tokens sql, int index) {
    int comma = index + (sql.is(index + 3, "::") ? 5 : 3);
    return sql.name(index).equals("set_config")
        && !(sql.is(index + 2, Token.Kind.STRING) && sql.is(comma, ","));
  }

  private static boolean isAscii(String text) {
    return text.chars().allMatch(c -> c < 0x80);
  }
}
