package reprise.postgres.sql.text;

import java.util.Locale;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import reprise.sqltext.Token;

/**
 * Leads a routine's or a DO block's code past the test database's fences, which stop at run time
 * what no reading of a statement foresees.
 */
final class FencedCode {
  private static final String REFUSE = "reprise.refuse_outside()";
  private static final String PASS_FAULTS =
      " WHEN disk_full OR out_of_memory OR io_error OR data_corrupted OR index_corrupted"
          + " THEN RAISE;";
  private static final String CHECK_IN_PERL =
      "local (*spi_exec_query, *spi_query, *spi_prepare) = do { my $ask = \\&spi_exec_query; map {"
          + " my $run = $_; sub { $ask->('SELECT reprise.checked(' . quote_nullable($_[0]) . ')');"
          + " goto &$run } } ($ask, \\&spi_query, \\&spi_prepare) };";
  private static final Set<String> CONTEXTS = Set.of("pg_context", "pg_exception_context");
  private static final Pattern MAY_CHANGE_USER =
      Pattern.compile(
          "(?is)authorization\\b|set_config\\b|u&|\\\\|\\bset\\b.*\\brole\\b|\\b(do|function|procedure|%s|%s)\\b"
              .formatted(QueryRunners.builtIn(), QueryRunners.ofExtensions()));

  private final String text;
  private final Tokens code;

  /** By where they begin: what replaces a stretch of the text, which may be empty. */
  private final TreeMap<Integer, Edit> edits = new TreeMap<>();

  private record Edit(int end, String replacement) {}

  private FencedCode(String text) {
    this.text = text;
    code = Tokens.of(text);
  }

  /** {@code body} is that of the statement. It stays as it is after an earlier rewrite. */
  static String of(Tokens statement, String body, boolean borrowsRoles) {
    String language = languageOf(statement);
    if (!language.equals("plpgsql") && !language.equals("sql")) {
      return body;
    }
    var fenced = new FencedCode(AmendedCommands.in(body));
    fenced.replaceChangesOfUser(borrowsRoles);
    if (language.equals("plpgsql")) {
      fenced.checkDynamicSql();
      fenced.restoreContexts();
      fenced.passFaults();
    }
    if (Outside.isInCode(body) && !body.contains(REFUSE)) {
      fenced.refuse(language);
    }
    return fenced.edited();
  }

  /** Has Perl's functions that run SQL pass it by the fence, for as long as the code runs. */
  static String ofPerl(String body) {
    return body.contains("spi_") && !body.startsWith(CHECK_IN_PERL) ? CHECK_IN_PERL + body : body;
  }

  static String languageOf(Tokens statement) {
    int word = statement.find(0, Set.of("language"));
    return word < statement.size()
        ? statement.name(word + 1) + statement.string(word + 1).toLowerCase(Locale.ROOT)
        : "plpgsql";
  }

  /** Whether the code has dynamic SQL that needs the fence, and does not pass it. */
  static boolean leavesDynamicSql(Tokens code) {
    return IntStream.rangeClosed(1, code.size())
        .anyMatch(
            at ->
                code.is(at - 1, "execute")
                    && !code.isAny(at, Set.of("function", "procedure"))
                    && needsCheck(code, at));
  }

  private static boolean needsCheck(Tokens code, int at) {
    if (code.is(at, "reprise", ".", "checked", "(")) {
      return !code.isAny(at + code.inside(at + 3).size() + 5, GivenCommands.AFTER_TEXT);
    }
    if (code.is(at, "on") || !GivenCommands.spellsAll(code, at)) {
      return !code.is(at, "on");
    }
    return MAY_CHANGE_USER
        .matcher(code.string(code.is(at, Token.Kind.STRING) ? at : at + 2))
        .find();
  }

  /** No statement that is known to reach such code is replayed, but dynamic SQL may call it. */
  private void refuse(String language) {
    if (language.equals("sql")) {
      prefix(0, "SELECT " + REFUSE + "; ");
      return;
    }
    IntStream.range(0, code.size())
        .filter(i -> code.is(i, "begin"))
        .findFirst()
        .ifPresent(i -> prefix(code.get(i).end(), " IF " + REFUSE + " THEN END IF;"));
  }

  private void checkDynamicSql() {
    GivenCommands.starts(code)
        .filter(at -> needsCheck(code, at))
        .forEach(
            at -> {
              int end = code.find(at, GivenCommands.AFTER_TEXT);
              if (end > at) {
                // The expression may have a FROM clause.
                prefix(code.get(at).start(), " reprise.checked((SELECT ");
                prefix(code.get(end - 1).end(), ")::pg_catalog.text) ");
              }
            });
  }

  /** What a handler makes of a fault of the test server would look like a regression. */
  private void passFaults() {
    for (int i = 0; i < code.size(); i++) {
      if (code.is(i, "exception", "when")
          && (code.is(i - 1, ";") || code.is(i - 1, "begin"))
          && !text.startsWith(PASS_FAULTS, code.get(i).end())) {
        prefix(code.get(i).end(), PASS_FAULTS);
      }
    }
  }

  /** An error's context quotes statements, which must read as they do on production. */
  private void restoreContexts() {
    for (int i = 0; i < code.size(); i++) {
      if (!code.is(i, "get", "diagnostics")
          && !(code.is(i, "get") && code.is(i + 2, "diagnostics"))) {
        continue;
      }
      int end = code.find(i, Set.of(";"));
      for (Tokens item : code.slice(code.find(i, Set.of("diagnostics")) + 1, end).split(",")) {
        if (item.isAny(item.size() - 1, CONTEXTS) && !isRestored(end)) {
          String target = item.slice(0, item.find(0, Set.of(":", "="))).text();
          prefix(
              code.get(end - 1).end(),
              "; %1$s := pg_catalog.regexp_replace(%1$s, %2$s, %3$s, 'g')"
                  .formatted(target, literal(Repeatable.STAND_IN), literal("\\1\\2")));
        }
      }
    }
  }

  private boolean isRestored(int end) {
    return code.slice(end + 1, code.find(end + 1, Set.of(";"))).list().stream()
        .anyMatch(it -> it.text().equals(literal(Repeatable.STAND_IN)));
  }

  private void replaceChangesOfUser(boolean borrowsRoles) {
    for (int i = 0; i < code.size(); i++) {
      if ((i == 0 || code.isAny(i - 1, Tokens.BEFORE_COMMAND))
          && code.isAny(i, Set.of("set", "reset"))) {
        Tokens command = code.slice(i, code.find(i, Set.of(";")));
        if (borrowsRoles && !checksRoleAt(code, i)) {
          prefix(command.get(0).start(), roleCheck(command));
        }
        SetCommand.named(SetCommand.USER, command)
            .map(
                it ->
                    "CALL reprise.become(%s, %s)"
                        .formatted(
                            it.exactValue().map(FencedCode::literal).orElse("NULL"), it.local()))
            .ifPresent(
                call ->
                    edits.put(
                        command.get(0).start(), new Edit(command.list().getLast().end(), call)));
      }
    }
  }

  /** Whether the command at the index takes no role, or comes behind the check of that. */
  static boolean checksRoleAt(Tokens code, int index) {
    Tokens check = Tokens.of(roleCheck(code.from(index)));
    return code.slice(index - check.size(), index).text().equals(check.text());
  }

  private static String roleCheck(Tokens command) {
    return SetCommand.named(SetCommand.ROLE, command)
        .flatMap(SetCommand::exactValue)
        .map(role -> "CALL reprise.may_take(%s); ".formatted(literal(role)))
        .orElse("");
  }

  private void prefix(int position, String words) {
    edits.merge(
        position,
        new Edit(position, words),
        (old, _) -> new Edit(old.end, words + old.replacement));
  }

  private String edited() {
    var out = new StringBuilder(text);
    edits.descendingMap().forEach((start, edit) -> out.replace(start, edit.end, edit.replacement));
    return out.toString();
  }

  private static String literal(String value) {
    return "E'" + value.replace("\\", "\\\\").replace("'", "''") + "'";
  }
}
