package reprise.postgres.order.doubt;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reprise.model.Request;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.footprint.SessionResidue;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CallArguments;
import reprise.postgres.sql.text.SetCommand;
import reprise.postgres.sql.text.SetConfigCall;
import reprise.postgres.sql.text.SettingChange;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;

/**
 * The settings that a replay may have given other values in one session, and that bear on any
 * statement, as the role and the time zone do. A custom one bears only on those that read it.
 */
final class UnsureSettings {
  /** Stands for a name that is computed. */
  private static final String ANY = "";

  /** These change no answer, but for that of a read by name. */
  private static final Pattern HARMLESS =
      Pattern.compile(
          ".*\\..*|.*_(timeout|mem|cost|limit|size|buffers|fraction)|(enable|log|jit|debug|track|geqo"
              + "|max_parallel|parallel|tcp)(_.*)?|application_name|synchronous_commit|plan_cache_mode"
              + "|constraints|restrict_nonsystem_relation_kind");

  /** The start of a command, and not a piece of an UPDATE. */
  private static final Pattern SETS =
      Pattern.compile(
          "(?i)^(re)?set\\s+((local|session)\\s+)?(role|authorization|time\\s*zone|search_path|\\w+style)\\b");

  private static final Set<String> CONDITIONS = Tokens.words("from where case coalesce");

  /** One command or call. {@code sure} is true if each run of its statement does just the same. */
  private record Change(String name, boolean local, boolean sure) {}

  private final Set<String> ofSession = new HashSet<>(0);
  private final Set<String> ofTransaction = new HashSet<>(0);

  /** Whether they bear on a statement. One that only sets others to given values is exact. */
  boolean reach(Action action) {
    return !(ofSession.isEmpty() && ofTransaction.isEmpty())
        && action.kind() != Request.Kind.AUXILIARY
        && action.footprint.effects.setCommand().isEmpty()
        && !new SessionResidue(action.footprint).onlySets();
  }

  /**
   * Takes the session's next statement.
   *
   * @param inDoubt whether a replay may run it otherwise
   */
  void follow(Action action, boolean inDoubt) {
    if (action.failed() || (!inDoubt && ofSession.isEmpty())) {
      return;
    }
    for (Change change : changes(action)) {
      if (change.sure && !action.transaction.stamping.doubtful) {
        end(change, action);
      } else if (inDoubt && !HARMLESS.matcher(change.name).matches() && matters(change, action)) {
        (change.local || !action.transaction.keepsSettings ? ofTransaction : ofSession)
            .add(change.name);
      }
    }
  }

  void endTransaction() {
    ofTransaction.clear();
  }

  private void end(Change change, Action action) {
    if (change.local || !action.transaction.keepsSettings || action.transaction.rollsBackTo) {
      return;
    }
    if (!change.name.equals(SetCommand.ALL)) {
      ofSession.remove(change.name);
    } else if (SetCommand.isResetAll(action.footprint.effects.command())) {
      ofSession.retainAll(Set.of(SetCommand.ROLE, SetCommand.USER, ANY));
    } else {
      ofSession.clear();
    }
  }

  /** A tool asks pg_settings for a name only to see whether the server has that setting. */
  private static boolean matters(Change change, Action action) {
    return !change.name.equals(ANY) || !action.footprint.effects.command().has("pg_settings");
  }

  private static List<Change> changes(Action action) {
    Effects effects = action.footprint.effects;
    Tokens sql = effects.command();
    var changes = new ArrayList<Change>();
    SettingChange.Evaluator arguments = CallArguments.of(action.call);
    for (SettingChange it : effects.settingChanges()) {
      boolean sure =
          it instanceof SetCommand
              || (action.verb == Verb.QUERY
                  && !sql.hasAny(CONDITIONS)
                  && it.value(arguments).isPresent());
      changes.add(change(it, arguments, sure && it.name(arguments).isPresent()));
    }
    if (effects.changesSession() || effects.isOpaque()) {
      Stream.concat(
              effects.routines().stream().map(Catalog.Routine::body),
              IntStream.range(0, sql.is(0, "do") ? sql.size() : 0).mapToObj(sql::string))
          .flatMap(code -> inCode(Tokens.of(code)))
          .forEach(it -> changes.add(change(it, UnsureSettings::constant, false)));
    }
    return changes;
  }

  private static Stream<SettingChange> inCode(Tokens code) {
    Stream<SetCommand> commands =
        IntStream.range(0, code.size())
            .filter(i -> i == 0 || code.isAny(i - 1, Tokens.BEFORE_COMMAND))
            .mapToObj(i -> SetCommand.of(code.from(i)))
            .flatMap(Optional::stream);
    Stream<SetCommand> dynamic =
        IntStream.range(0, code.has("execute") ? code.size() : 0)
            .mapToObj(code::string)
            .filter(SETS.asPredicate())
            .flatMap(it -> SetCommand.of(Tokens.of(it)).stream());
    return Stream.concat(Stream.concat(commands, dynamic), SetConfigCall.in(code).stream());
  }

  /** A name that is put together is a custom one if one of its strings has a dot. */
  private static Optional<String> constant(Tokens name) {
    return IntStream.range(0, name.size())
        .mapToObj(name::string)
        .filter(it -> it.contains(".") || (!it.isEmpty() && (name.size() == 1 || name.is(1, "::"))))
        .findFirst();
  }

  private static Change change(
      SettingChange change, SettingChange.Evaluator arguments, boolean sure) {
    String name =
        change
            .name(it -> arguments.valueOf(it).or(() -> constant(it).filter(_ -> it.size() > 1)))
            .orElse(ANY);
    boolean local =
        switch (change) {
          case SetCommand command -> command.local();
          case SetConfigCall call ->
              call.localArgument().is(0, "true")
                  || arguments
                      .valueOf(call.localArgument())
                      .filter(it -> it.matches("t|true|\1"))
                      .isPresent();
        };
    return new Change(name, local, sure);
  }
}
