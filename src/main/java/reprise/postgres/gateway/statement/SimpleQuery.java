package reprise.postgres.gateway.statement;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.gateway.wire.Pipeline;
import reprise.postgres.gateway.wire.ReportedSettings;
import reprise.postgres.raw.Hazards;
import reprise.postgres.sql.text.Repeatable;
import reprise.postgres.sql.text.SetCommand;
import reprise.postgres.sql.text.SetConfigCall;
import reprise.postgres.sql.text.SettingSearch;
import reprise.postgres.sql.text.Sql;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;
import reprise.sqltext.Splitter;
import reprise.sqltext.Template;

/** A Query message's text, cut where each statement begins. The parts add up to the whole. */
public final class SimpleQuery {
  public static final Set<String> CONTROL =
      Tokens.words("begin start commit end rollback abort savepoint release");

  /** What a table follows in a MERGE or a COPY. */
  private static final Set<String> FILLS = Tokens.words("into copy");

  /** The server's own view whose rule returns rows. */
  private static final String SETTINGS = "pg_settings";

  private static final KeywordPattern NAMES_SETTINGS = new KeywordPattern("", SETTINGS, "");

  public final Sql whole;
  public final List<String> parts = new ArrayList<>(1);

  /** Whether it may write to a table whose rules return rows. */
  public final boolean mayAnswer;

  /** Whether it may reach one of {@link Hazards.Quoting#atCommit}. */
  public final boolean mayBeQuotedAtCommit;

  /** Whether it may run a statement from PREPARE. */
  public final boolean mayExecute;

  /** Whether the server would read the parts, one by one, as it reads the whole at once. */
  public final boolean canBeSplit;

  /** Set if it has several statements, and can be split. */
  public final @Nullable SyntaxOutline outline;

  /** Whether the server may end its strings elsewhere, and so find other statements. */
  private final boolean unclear;

  private final Map<Integer, ParsedStatement> readAhead = new HashMap<>(0);

  public SimpleQuery(Sql whole, ReportedSettings settings, Hazards hazards) {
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
    mayBeQuotedAtCommit = mayBeQuotedAtCommit(text, hazards);
    mayExecute =
        !(answering.isEmpty() && hazards.quoting().atCommit().isEmpty())
            && parts.stream().anyMatch(it -> Tokens.of(it).is(0, "execute"));
    unclear = innerSemicolon && text.contains("\\'") && !settings.hasPlainBackslashes();
    canBeSplit = !unclear && (isSingle() || readsAlike(settings, hazards.rereading()));
    outline =
        isSingle() || !canBeSplit ? null : new SyntaxOutline(text, settings.hasPlainBackslashes());
  }

  public static SimpleQuery of(FastPath call, ReportedSettings settings, Hazards hazards) {
    var query = new SimpleQuery(call.statement().sql, settings, hazards);
    query.readAhead.put(0, call.statement());
    return query;
  }

  public boolean isSingle() {
    return parts.size() == 1;
  }

  /** Whether it may neither end a {@link Pipeline}'s implicit block nor make it a real one. */
  public boolean mayLeaveABlockOpen() {
    return (isSingle() || unclear) && !Tokens.of(parts.getFirst()).isAny(0, CONTROL);
  }

  public boolean hasCommit() {
    return parts.stream().anyMatch(part -> Verb.of(Tokens.of(part)) == Verb.COMMIT);
  }

  public boolean isAscii() {
    return isAscii(whole.text());
  }

  /** Makes a part's statement ahead of its turn. */
  public ParsedStatement readAhead(int part) {
    ParsedStatement prepared = statement(part);
    readAhead.put(part, prepared);
    return prepared;
  }

  public ParsedStatement statement(int part) {
    ParsedStatement known = readAhead.get(part);
    return known != null ? known : prepared(new Sql(parts.get(part), whole.foreign()));
  }

  public static ParsedStatement prepared(Sql sql) {
    var prepared = new ParsedStatement(sql, List.of(), false);
    prepared.template = Template.of(sql.text());
    return prepared;
  }

  public static boolean mayWriteTo(String text, Set<String> tables) {
    if (tables.isEmpty()) {
      return false;
    }
    Tokens sql = Tokens.of(text);
    return IntStream.range(0, sql.size())
        .anyMatch(i -> tables.contains(sql.name(i)) && isWritten(sql, i));
  }

  public static boolean mayBeQuotedAtCommit(String text, Hazards hazards) {
    Set<String> names = hazards.quoting().atCommit();
    Tokens sql = Tokens.of(names.isEmpty() ? "" : text);
    for (int i = 0; i < sql.size(); i++) {
      if (names.contains(sql.name(i))
          ? isWritten(sql, i) || sql.isAny(sql.lead(i), FILLS) || sql.is(i + 1, "(")
          : sql.is(0, "do")
              && Repeatable.isBody(sql, i)
              && mayBeQuotedAtCommit(sql.string(i), hazards)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isWritten(Tokens sql, int table) {
    int lead = sql.lead(table);
    return sql.is(lead, "update")
        || sql.is(lead - 1, "insert", "into")
        || sql.is(lead - 1, "delete", "from");
  }

  /** Only a backslash, or a character beyond ASCII, is read by the session's settings. */
  private boolean readsAlike(ReportedSettings settings, Set<String> rereading) {
    boolean delicateFollows = false;
    // In a block of the gateway's own, PREPARE TRANSACTION would not warn.
    boolean needsBlock = false;
    for (String part : parts.reversed()) {
      Tokens sql = Tokens.of(part);
      Verb verb = Verb.of(sql);
      if ((needsBlock && (verb.endsTransaction() || verb == Verb.TWO_PHASE))
          || (delicateFollows && mayChangeReading(sql, settings, rereading))) {
        return false;
      }
      needsBlock =
          verb == Verb.TWO_PHASE || (needsBlock && !sql.is(0, "begin") && !sql.is(0, "start"));
      delicateFollows |= !isAscii(part) || part.contains("\\");
    }
    return !needsBlock;
  }

  private static boolean mayChangeReading(
      Tokens sql, ReportedSettings settings, Set<String> rereading) {
    Verb verb = Verb.of(sql);
    if (verb.endsTransaction() || verb == Verb.ROLLBACK_TO) {
      return settings.mayReadOtherwiseAfterTheTransaction();
    }
    if (SetCommand.isResetAll(sql)) {
      return !settings.readsAsAtLogin();
    }
    String text = sql.canonical();
    if (Hazards.READING_SETTINGS.matcher(text).find() && SettingSearch.mayChangeAny(text)) {
      int last = sql.find(0, Set.of(";")) - 1;
      return !sql.is(0, "set")
          || sql.has("backslash_quote")
          || !settings.readsWith(sql.name(last) + sql.string(last));
    }
    return IntStream.range(0, sql.size())
        .anyMatch(
            i ->
                rereading.contains(sql.name(i))
                    || SetConfigCall.computesNameAt(sql, i)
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

  private static boolean isAscii(String text) {
    return text.chars().allMatch(c -> c < 0x80);
  }
}
