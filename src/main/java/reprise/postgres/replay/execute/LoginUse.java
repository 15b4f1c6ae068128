package reprise.postgres.replay.execute;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.catalog.ChangedCode;
import reprise.postgres.sql.text.GivenCommands;
import reprise.postgres.sql.text.SetConfigCall;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.state.base.RestoredCode;
import reprise.postgres.state.base.RestoredCode.Definition;

/**
 * Finds the SQL that may change or ask for its session's login where no stand-in answers for it. It
 * goes by words, and errs towards finding.
 *
 * @param users the names of the code that may do so, and of all that may use it
 */
record LoginUse(Set<String> users) {
  static final LoginUse NONE = new LoginUse(Set.of());

  private static final String CODE = "routine|rule|policy|trigger|default|check|type";

  /** What an {@code UPDATE} of a column called role does not match. */
  private static final String SET_ROLE =
      "\\bset\\s+(local\\s+|session\\s+)role\\b|\\bset\\s+role\\b(?!\\s*=)"
          + "|(^|[;'$]|\\b(begin|loop|then|else))\\s*set\\s+role\\b";

  private static final String LOGIN = "session(_|\\s+)authorization|\\bshow\\s+(role|all)\\b";
  private static final String BY_NAME = "\\b(set_config|current_setting)\\s*\\(\\s*";

  private static final Pattern IN_CODE =
      Pattern.compile("(?i)" + String.join("|", SET_ROLE, LOGIN, BY_NAME + "('+role'|[^'\\s])"));

  /** The stand-in for dropping a role leads to the user's default role, if there is one. */
  private static final Pattern IN_STATEMENT =
      Pattern.compile("(?i)" + LOGIN + "|\\bset\\s+(\\w+\\s+)?role\\s*(=|to)?\\s*'?none\\b");

  private static final Pattern DYNAMIC = Pattern.compile("(?i)\\bexecute\\s+(?!function\\b)");
  private static final Pattern IN_DYNAMIC_SQL =
      Pattern.compile("(?i)\\b(role|authorization|session_user)\\b");
  private static final Pattern SETTING = Pattern.compile("(?i)role|session_authorization");

  private static final Pattern CASCADE =
      Pattern.compile("(\"(?:[^\"]|\"\")+\"|\\w+)\\(.* ON (UPDATE|DELETE) (CASCADE|SET)");
  private static final Set<String> DEFINING =
      Tokens.words("create alter drop comment grant revoke refresh reindex");

  static LoginUse of(RestoredCode definitions) {
    var code =
        new RestoredCode(
            Stream.concat(
                    definitions.only(CODE).all().stream()
                        .map(it -> new Definition(it.kind(), it.id(), it.subject(), it.text())),
                    definitions.all().stream().flatMap(LoginUse::unnamedUses))
                .toList());
    return new LoginUse(
        code.withUsers(
            code.all().stream().filter(it -> isInCode(it.text())).map(Definition::name).toList()));
  }

  /** A cascade's parent uses its child, and any change to the schema uses an event trigger. */
  private static Stream<Definition> unnamedUses(Definition used) {
    Stream<String> users = Stream.empty();
    if (used.kind().equals("constraint")) {
      users = CASCADE.matcher(used.text()).results().map(it -> Tokens.of(it.group(1)).name(0));
    } else if (used.text().contains("RETURNS event_trigger")) {
      users = DEFINING.stream();
    }
    return users.map(user -> new Definition(used.kind(), used.id(), user, used.subject()));
  }

  /** Those of the changed definitions that may do so themselves, in words. */
  static Stream<String> in(RestoredCode changed) {
    return changed.only(CODE).all().stream()
        .filter(it -> isInCode(it.text()))
        .map(it -> "the changed %s %s uses its session's login".formatted(it.kind(), it.id()));
  }

  private static boolean isInCode(String code) {
    return IN_CODE.matcher(code).find()
        || GivenCommands.arePartlyRunByBodyIn(code)
        || (DYNAMIC.matcher(code).find() && IN_DYNAMIC_SQL.matcher(code).find());
  }

  /** Whether the statement may do so, given an execution's arguments. */
  Predicate<List<byte @Nullable []>> by(String statement) {
    Tokens sql = Tokens.of(statement);
    boolean isCode = sql.is(0, "do") || sql.is(0, "create") || sql.is(0, "alter");
    if (SessionSetup.resetsUser(sql)) {
      return _ -> false;
    }
    if (ChangedCode.usedBy(statement, users).isPresent()
        || (isCode ? isInCode(statement) : IN_STATEMENT.matcher(statement).find())) {
      return _ -> true;
    }
    Predicate<String> suspect;
    if (sql.has("current_setting", "(")) {
      suspect = SETTING.asMatchPredicate();
    } else if (SetConfigCall.isIn(sql)) {
      // A change of role there has a stand-in, and shows if it is denied.
      suspect = IN_STATEMENT.asPredicate();
    } else {
      return _ -> false;
    }
    for (int i = 0; i < sql.size(); i++) {
      if (suspect.test(sql.string(i))) {
        return _ -> true;
      }
    }
    return arguments -> arguments.stream().anyMatch(it -> it != null && suspect.test(unquoted(it)));
  }

  /** A literal that was taken out of a statement keeps its quotes. */
  private static String unquoted(byte[] argument) {
    return new String(argument, UTF_8).replaceAll("^'|'$", "");
  }
}
