package reprise.postgres.analysis.walk;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.effects.CodeEffects;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.effects.RepeatedWrite;
import reprise.postgres.analysis.effects.ResultFacts;
import reprise.postgres.analysis.tables.Scale;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.sql.parse.Code;
import reprise.postgres.sql.parse.Command;
import reprise.postgres.sql.parse.Command.Locking;
import reprise.postgres.sql.parse.Expr;
import reprise.postgres.sql.text.Outside;
import reprise.postgres.sql.text.QueryRunners;
import reprise.postgres.sql.text.RowVersions;
import reprise.postgres.sql.text.SettingChange;
import reprise.postgres.sql.text.Sums;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;

/**
 * Works out one statement's {@link Effects} from its parse tree, in one pass. This class hands each
 * kind of node to its follower, and holds what those share.
 */
public final class Analysis {
  private static final Set<String> COUNT_OWN_ROWS =
      Tokens.words("( select table values with insert update delete");

  private static final Pattern NOTIFIES = Pattern.compile("(?i)\\b(pg_)?notify\\b");
  private static final Pattern RAISES_NOTICE =
      Pattern.compile("(?i)\\braise\\s+(debug|log|info|notice|warning)\\b");
  private static final Pattern LOOKS_UP_SERVER_OBJECT =
      Pattern.compile("(?i)tablespace|pg_get_object_address");
  private static final Pattern TESTS_LOCKS =
      Pattern.compile("(?i)\\b(nowait|lock_timeout|lock_not_available|55P03)\\b");

  final Schema schema;
  public final Effects effects = new Effects();
  final RowOrderEffects repeats = new RowOrderEffects(effects);
  final NestedInserts nested = new NestedInserts(effects);
  final Builtins builtins;
  final Choices choices;
  final ApproximateSearches approximate;
  public final Terms terms;
  public final Routines routines;
  public final Writes writes;
  final ColumnNames columnNames = new ColumnNames();
  final Calls calls = new Calls(this);
  final Callers callers = new Callers(this);
  final QueryResults results = new QueryResults();
  public final Sources sources = new Sources(this);
  final Selections selections = new Selections(this);
  public final Queries queries = new Queries(this);

  /** The defaults that are being followed, in this analysis and those that led to it. */
  final Set<String> filling;

  /** Whether it reaches code that calls itself. */
  boolean recurses;

  /**
   * Whether it has come to rows or elements that are put in an order on purpose. A join or a select
   * list keeps that order within each of its other rows.
   */
  boolean ordersRows;

  /** False for an execution in which code is known to have changed no definition. */
  public boolean followsDefinitions = true;

  /** The statement whose rows and row count the client gets. */
  private @Nullable Command own;

  private @Nullable Code parsed;

  /** Those of its calls whose values count as known, by identity. */
  private final Set<Expr> knownCalls = Collections.newSetFromMap(new IdentityHashMap<>(0));

  /** The table whose triggers may have some of those. */
  private @Nullable Table knownOn;

  /** The same for the values that code inserts, with those inserts. */
  private Set<Object> knownInCode = Set.of();

  private final List<Command.Insert> inserts = new ArrayList<>();
  private CodeEffects trace = new CodeEffects();
  private boolean unreadQueries;
  private boolean looksUpServerObject;
  private boolean testsLocks;
  private int numbers;

  public Analysis(Schema schema) {
    this(schema, new HashSet<>());
  }

  Analysis(Schema schema, Set<String> filling) {
    this.schema = schema;
    this.filling = filling;
    builtins = new Builtins(effects, schema);
    choices = new Choices(effects, schema);
    approximate = new ApproximateSearches(schema);
    terms = new Terms(this);
    routines = new Routines(this);
    writes = new Writes(this);
  }

  /** {@code foreign} is true if the text is not UTF-8, so that only its ASCII can be read. */
  public Effects of(String text, boolean foreign) {
    Tokens sql = Tokens.of(text);
    effects.verb = Verb.of(sql);
    effects.command = sql;
    effects.versions = RowVersions.of(sql);
    effects.session.settingChanges = SettingChange.in(sql);
    effects.executes = sql.has(";", "execute");

    // These outlast the analysis, and must not hold it.
    Schema same = schema;
    boolean follows = followsDefinitions;
    effects.withoutAfterTriggers = () -> same.effectsWithoutAfterTriggers(text, foreign, follows);
    effects.withoutDefinitions = () -> same.effectsWithoutDefinitions(text, foreign);
    if (foreign && sql.list().stream().anyMatch(it -> it.isName() && !isAscii(it.text()))) {
      unreadable(false);
    }
    effects.code.runsGivenQuery |= QueryRunners.areNamedIn(sql);
    if (Outside.isReachedBy(sql)) {
      effects.doubts.add(Doubt.UNREPLAYED);
    }
    effects.code.commandsServer = Outside.hasServerCommand(sql);
    effects.result.overloadsSums =
        Sums.CALLED.stream().anyMatch(name -> !schema.routines(name).isEmpty() && sql.has(name));
    noteWords(text);
    switch (effects.verb) {
      case QUERY, DATA, COPY, SCHEMA, MAINTENANCE, LOCK ->
          statements(parsed == null ? schema.parser.statements(text) : parsed);
      case SAVEPOINT -> effects.handlers.maySubcommit = true;
      case SESSION -> builtins.sessionCommand(sql);
      default -> {}
    }
    if (looksUpServerObject && effects.handlers.maySubcommit) {
      effects.doubts.add(Doubt.CAUGHT_LOOKUP);
    }
    if (testsLocks && effects.handlers.maySubcommit) {
      effects.doubts.add(Doubt.SKIPS_LOCKED);
    }
    if (approximate.areAmong(effects.accesses)) {
      effects.doubts.add(Doubt.APPROXIMATE);
    }
    effects.code.opaqueByQueries = unreadQueries && !effects.code.opaque;
    effects.code.opaque |= unreadQueries;
    effects.writing.indirect |= !sql.isAny(0, COUNT_OWN_ROWS) || effects.code.opaque;
    effects.times.readsClock |= effects.code.opaque;
    effects.result.orderOpen &= !effects.code.opaque;
    selections.finish();
    repeats.judge();
    effects.badRows.judge(effects.accesses.size());
    choices.openUnless(
        !effects.result.anyRows || !(effects.changesRows() || effects.session.changes));
    // Only for one row does the count tell how a check came out.
    if (effects.versions != null && effects.versions.areChecked() && !effects.result.oneRow) {
      effects.doubts.add(Doubt.SERVER_STATE);
    }
    effects.largeObjects.place(own, effects.verb);
    effects.ownWrite = OwnWriteFinder.of(schema, own, effects);
    if (own != null && knownCalls.isEmpty() && knownInCode.isEmpty()) {
      effects.callSites =
          CallSiteFinder.of(
              schema,
              own,
              effects,
              inserts,
              (calls, inCode) -> knowing(calls, inCode).of(text, foreign));
    }
    return effects;
  }

  boolean knows(Expr value, Scope scope) {
    return (!knownInCode.isEmpty() && knownInCode.contains(value))
        || (knownCalls.contains(value)
            && (!scope.context.nested() || scope.context.triggeredBy() == knownOn));
  }

  /** Another of the same statement. */
  private Analysis knowing(List<Expr> known, Set<Object> inCode) {
    var again = new Analysis(schema);
    again.parsed = parsed;
    again.knownOn = effects.ownWrite == null ? null : effects.ownWrite.table;
    again.knownInCode = inCode;
    again.knownCalls.addAll(known);
    again.followsDefinitions = followsDefinitions;
    again.writes.followsAfterTriggers = writes.followsAfterTriggers;
    return again;
  }

  /** Follows a statement, or a subquery. {@code locking} applies to the tables that it reads. */
  public ResultFacts run(Command command, Scope scope, Locking locking) {
    switch (command) {
      case Command.Query query -> {
        return queries.of(query, scope, locking);
      }
      case Command.Insert insert -> {
        inserts.add(insert);
        trace.draws |= !knownInCode.isEmpty() && knownInCode.contains(insert);
        return new WriteCommands(this, insert, insert.with(), scope).insert(insert);
      }
      case Command.Change change -> {
        return new WriteCommands(this, change, change.with(), scope).change(change);
      }
      case Command.Wrapped(Command inner) -> {
        ResultFacts rows = run(inner, scope, locking);
        return rows.order() == ResultFacts.Order.FIXED ? rows : ResultFacts.UNKNOWN;
      }
      // Only a plain EXECUTE is read together with the statement that it runs.
      case Command.Execute _ -> unreadable(true);
      case Command.Block block -> routines.block(block);
      case Command.Definition _ when scope.context.nested() && skipsDefinition() -> {}
      case Command.Definition definition -> new DdlCommands(this).of(definition, scope);
      case Command.Utility(Tokens words) -> new DdlCommands(this).utility(words, scope);
      case Command.Unknown(Tokens words) -> new DdlCommands(this).unknown(words);
      case Command.Dynamic dynamic -> routines.execute(dynamic, scope, () -> false);
    }
    return ResultFacts.UNKNOWN;
  }

  /** Searches a statement or code as text, since dynamic SQL is in its strings. */
  void noteWords(String text) {
    effects.notifies |= NOTIFIES.matcher(text).find();
    trace.raisesNotices |= RAISES_NOTICE.matcher(text).find();
    looksUpServerObject |= LOOKS_UP_SERVER_OBJECT.matcher(text).find();
    testsLocks |= TESTS_LOCKS.matcher(text).find();
  }

  /** Notes a schema change in code, and tells whether to leave it out. */
  boolean skipsDefinition() {
    effects.code.changesSchema = true;
    if (!followsDefinitions) {
      new DdlCommands(this).dependOnSchema(Table.ALL);
    }
    return !followsDefinitions;
  }

  /** Notes code that may touch anything. {@code queries} is true if it looks like plain queries. */
  void unreadable(boolean queries) {
    unreadQueries |= queries;
    effects.code.opaque |= !queries;
    effects.doubts.add(Doubt.UNREADABLE);
  }

  /** Notes code that may write any row, and leaves nothing if its transaction gets no ID. */
  void mayWriteRows() {
    unreadQueries = true;
  }

  @SuppressWarnings("ReferenceEquality") // A subquery may look just like its statement.
  boolean isOwn(Command command) {
    return command == own;
  }

  /** Notes a LIMIT that need not pick the same rows again. */
  void cutsOpenOrder(Command.Query query) {
    if (isOwn(query) && effects.verb == Verb.QUERY) {
      effects.result.anyRows = true;
    } else {
      choices.openUnless(false);
    }
  }

  void add(Effects.Access access) {
    effects.accesses.add(access);
    trace.accesses.add(access);
  }

  void noteWrites(List<RepeatedWrite> writes) {
    trace.writes.addAll(writes);
  }

  /** Notes an effect of which only the last run's stays, or that cannot be told apart from one. */
  void noteOverwrite() {
    trace.overwrites = true;
  }

  /** Whether a sum has no more digits than those, if its routine's caller passes few enough. */
  boolean addsExactly(Scale sum, int digits) {
    int passable = sum.passableWithin(digits);
    if (passable >= 0) {
      trace.passable = Math.min(trace.passable, passable);
    }
    return passable >= 0;
  }

  /** Follows code that gets the same arguments for each row, and so overwrites with the same. */
  CodeEffects withSameArguments(Supplier<CodeEffects> follow) {
    boolean before = trace.overwrites;
    CodeEffects code = follow.get();
    trace.overwrites = before;
    return code;
  }

  /** Notes what code can learn of how its writes went. */
  void noteWatching(boolean countsRows, boolean catches) {
    trace.countsRows |= countsRows;
    trace.catches |= catches;
  }

  /** Notes what runs for a row of a source before that row is locked. */
  void noteComputed(Source source, CodeEffects computed) {
    if (source.table != null) {
      effects.recomputed.note(List.of(source.table), computed);
      effects.recomputed.note(routines.tablesBehind(source.table), computed);
    }
  }

  void noteBadRows(boolean possible) {
    trace.mayMeetBadRows |= possible;
  }

  void noteFillWithEffects() {
    trace.fillsWithEffects = true;
  }

  void noteDraw() {
    trace.draws = true;
  }

  CodeEffects trace(Runnable follow) {
    return trace(new CodeEffects(), follow);
  }

  /** Adds to a trace what is followed, which also counts for the code that led to it. */
  CodeEffects trace(CodeEffects inner, Runnable follow) {
    CodeEffects outer = cut();
    boolean wasOpen = inner.open;
    recurses |= wasOpen;
    inner.open = true;
    trace = inner;
    follow.run();
    cut().open = wasOpen;
    outer.include(inner);
    resume(outer);
    return inner;
  }

  /** Ends the current trace, moves the doubts so far into it, and gives it. */
  CodeEffects cut() {
    CodeEffects ended = trace;
    ended.doubts.addAll(effects.doubts);
    effects.doubts.clear();
    ended.sums |= effects.result.sums;
    effects.result.sums = false;
    ended.scales.addAll(effects.result.scales);
    effects.result.scales.clear();
    trace = new CodeEffects();
    return ended;
  }

  /** Goes on with a trace that was cut. */
  void resume(CodeEffects earlier) {
    trace = earlier;
    effects.doubts.addAll(earlier.doubts);
    effects.result.sums |= earlier.sums;
    effects.result.scales.addAll(earlier.scales);
  }

  int nextNumber() {
    return numbers++;
  }

  /** An EXECUTE comes behind the statement that it runs. */
  private void statements(Code code) {
    parsed = code;
    for (Code.Step step : code.steps()) {
      var scope = new Scope(Scope.Context.CLIENT);
      if (step.command() instanceof Command.Execute(var arguments)) {
        CodeEffects given = trace(() -> terms.all(arguments, scope));
        if (!given.doubts.isEmpty() || !given.accesses.isEmpty()) {
          effects.result.parts = null;
        }
        continue;
      }
      own = step.command();
      ResultFacts rows = nested.statement(() -> run(step.command(), scope, Locking.NONE));
      effects.result.parts = own instanceof Command.Query && !recurses ? rows.parts() : null;
      effects.result.totallyOrdered = rows.order() == ResultFacts.Order.FIXED;
      effects.result.orderOpen = rows.order() == ResultFacts.Order.OPEN;
      effects.result.oneRow = rows.isOneRow();
      if (effects.verb == Verb.COPY && own instanceof Command.Query && copiesTypeIds(rows)) {
        effects.doubts.add(Doubt.SERVER_STATE);
        effects.result.parts = null;
      }
    }
    if (effects.command.is(0, "explain")) {
      effects.doubts.add(Doubt.SERVER_STATE);
    }
  }

  /** The server does not describe the columns of a COPY. */
  private boolean copiesTypeIds(ResultFacts rows) {
    Tokens sql = effects.command;
    return IntStream.range(0, sql.size())
            .anyMatch(i -> sql.name(i).equals("binary") || sql.string(i).equals("binary"))
        && (!rows.complete()
            || rows.columns().values().stream()
                .anyMatch(it -> it.oid() == 0 || schema.showsTypeIds((int) it.oid())));
  }

  private static boolean isAscii(String text) {
    return text.chars().allMatch(c -> c < 0x80);
  }
}
