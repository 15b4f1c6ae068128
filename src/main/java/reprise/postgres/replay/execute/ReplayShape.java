package reprise.postgres.replay.execute;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reprise.model.Statement;
import reprise.postgres.sql.text.AmendedCommands;
import reprise.postgres.sql.text.DatabaseName;
import reprise.postgres.sql.text.PreparedTexts;
import reprise.postgres.sql.text.Repeatable;
import reprise.postgres.sql.text.SetCommand;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.UnfencedCode;
import reprise.postgres.sql.text.Verb;
import reprise.sqltext.Template;

/** A captured statement as replay sends it. All of a gateway's loops share it. */
public final class ReplayShape {
  final boolean inline;

  /** Gives the text to send for an execution's arguments. */
  final Function<List<byte @Nullable []>, String> text;

  final Verb verb;

  /** The one that it names, if it is a command on savepoints. */
  final String savepoint;

  final boolean resetsUser;
  final boolean resetsAll;
  final boolean isBlock;
  final boolean canBeExplained;

  /** Whether it has {@link UnfencedCode}. */
  final boolean unfenced;

  /** For a LOCK, the same command with NOWAIT. */
  final @Nullable String lockCheck;

  final @Nullable SetCommand setting;
  final AmendedCommands amendments;

  /** Whether it may change a setting otherwise than by SET. */
  final boolean setsByName;

  /** Whether what the session sends next depends on its answer. */
  final boolean needsAnswer;

  /**
   * How often its LIMIT had too many {@link reprise.postgres.replay.compare.Candidates} to tell
   * anything.
   */
  public int overflows;

  /** How many of its latest {@link SnapshotSearch}es in a row have found nothing. */
  int misfits;

  /** How many of its executions have been {@link Runaway}s. */
  final AtomicInteger runaways = new AtomicInteger();

  /** As its attempt has found. */
  boolean usesChangedTypes;

  /** If so, the numbers of the parameters that get their types from something else. */
  Set<Integer> steadyParameters = Set.of();

  /** That of its text with stand-ins for its fresh calls, once a step has needed it. */
  volatile @Nullable ReplayShape withStandIns;

  final Sampling sampling = new Sampling();

  /** As {@link SessionTrail#subjectOf} gives it. */
  final String subject;

  /** By the origins that it has had. */
  final Map<String, ExampleRequests.OfStatement> examples = new ConcurrentHashMap<>(1);

  private final boolean prepares;
  private final boolean executes;
  private final boolean fetches;

  ReplayShape(String captured, boolean inline, DatabaseName database, Set<String> tableMakers) {
    Tokens sql = Tokens.of(captured);
    String rewritten = Repeatable.rewrite(captured, database);
    unfenced = UnfencedCode.isIn(rewritten.equals(captured) ? sql : Tokens.of(rewritten), database);
    this.inline = inline;
    Function<List<byte @Nullable []>, String> whole =
        inline ? Template.splicer(rewritten) : _ -> rewritten;
    text =
        inline && DatabaseName.mayBeInStringsOf(sql)
            ? whole.andThen(
                it -> it.contains(database.production()) ? Repeatable.rewrite(it, database) : it)
            : whole;
    verb = Verb.of(sql);
    savepoint = sql.lastName();
    lockCheck = verb == Verb.LOCK ? withoutWaiting(sql) : null;
    setting =
        SetCommand.of(sql).filter(it -> it.form() != SetCommand.Form.FROM_CURRENT).orElse(null);
    if (!database.borrowsRoles()) {
      amendments = AmendedCommands.around(sql);
    } else if (TableMakers.mayMake(captured, sql, tableMakers)) {
      amendments = new AmendedCommands("", TableMakers.GUARD);
    } else {
      amendments = AmendedCommands.guarding(sql);
    }
    resetsAll = sql.is(0, "reset", "all");
    resetsUser = SessionSetup.resetsUser(sql);
    canBeExplained =
        (verb == Verb.QUERY || verb == Verb.DATA)
            && !sql.isAny(0, Set.of("call", "do", "explain", "prepare"));
    isBlock = sql.is(0, "do");
    setsByName = sql.has("set_config") || isBlock;
    needsAnswer =
        verb == Verb.MAINTENANCE
            || verb == Verb.COPY
            || resetsUser
            || unfenced
            || sql.isAny(0, Set.of("deallocate", "discard"));
    subject = SessionTrail.subjectOf(sql);
    prepares = sql.is(0, "prepare");
    executes = sql.is(0, "execute");
    fetches = sql.isAny(0, Set.of("fetch", "move"));
  }

  boolean meetsChangedType(int parameter) {
    return usesChangedTypes && !steadyParameters.contains(parameter);
  }

  boolean meetsOnlyChangedTypes() {
    return usesChangedTypes && steadyParameters.isEmpty();
  }

  private static String withoutWaiting(Tokens lock) {
    Tokens command = lock.slice(0, lock.find(0, Set.of(";")));
    return command.text() + (command.is(command.size() - 1, "nowait") ? "" : " NOWAIT");
  }

  /**
   * Takes each of a session's statements in turn, and gives an EXECUTE or a FETCH with what it
   * runs.
   */
  String meaning(Statement captured, PreparedTexts session) {
    if (prepares) {
      session.note(captured.text());
    }
    if (fetches) {
      return captured.label();
    }
    return executes ? session.expand(captured.text()) : captured.text();
  }
}
