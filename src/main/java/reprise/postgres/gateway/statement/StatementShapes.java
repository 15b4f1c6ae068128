package reprise.postgres.gateway.statement;

import com.github.benmanes.caffeine.cache.Cache;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.gateway.wire.MemoryBudget;
import reprise.postgres.raw.Exposure;
import reprise.postgres.raw.GatewayControl;
import reprise.postgres.raw.Hazards;
import reprise.postgres.raw.Hints;
import reprise.postgres.sql.text.Limit;
import reprise.postgres.sql.text.Outside;
import reprise.postgres.sql.text.Repeatable;
import reprise.postgres.sql.text.RowVersions;
import reprise.postgres.sql.text.SetCommand;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;
import reprise.runtime.Caches;
import reprise.sqltext.SqlShape;
import reprise.sqltext.Token;

/**
 * Reads each statement text once, whatever its comments, and keeps a bounded number of the results.
 */
public final class StatementShapes {
  /** The first words of statements that the server analyses as it parses them. */
  private static final Set<String> ROW_STATEMENTS =
      Tokens.words("select values table with insert update delete merge declare explain (");

  private static final int MAX_CACHED_CHARS = 512 << 10;
  private static final int MAX_FORMS = 100_000;
  private static final Pattern CALLS = Pattern.compile("(?i)\\bcall\\b");
  private static final Set<String> HOLD_A_QUERY = Tokens.words("call create");
  private static final Set<String> ROUTINES = Tokens.words("function procedure");
  private static final Set<String> MAY_EXECUTE = Tokens.words("execute explain create");
  private static final Set<String> DROP_STATE = Tokens.words("close deallocate");
  private static final Set<String> REINDEXED = Tokens.words("index table schema database system");
  private static final Set<String> MANY_TABLES = Tokens.words("schema database system");
  private static final Set<String> READS = Tokens.words("select values table with (");
  private static final Set<String> WRITES = Tokens.words("insert update delete merge");
  private static final Set<String> MEET_RULES = Tokens.words("insert update delete with execute");
  private static final Set<String> SET_BACK = Tokens.words("setval restart");
  private static final Set<String> AROUND_A_CTE = Tokens.words("( )");
  private static final Set<String> MAY_DRAW =
      Tokens.words("insert update delete merge copy call do execute nextval");

  /**
   * What the proxy needs to know of a statement.
   *
   * @param sequences those to probe around it
   * @param ofTarget further ones, if many tables have the name of its target
   * @param listed set if it is sure to draw several values from some of them
   * @param loneDraw the one sequence of a {@link LoneDraw}, or 0
   * @param maySetBack true if it may give a sequence an earlier position
   * @param mayCommit true for a CALL or DO that may end its own transaction
   * @param mayDeallocate true if it may drop the probes' statements, whatever its tag says
   * @param secret true if its strings or arguments may hold a password
   * @param exposure by the catalogs that it names itself
   * @param executes the name of the prepared statement that it runs, if any
   * @param storesRows true if the server runs it to its end before it sends the first row
   * @param isOnRows true if the server analyses it as it parses it, under a snapshot
   * @param hasParameters true if its text has any
   * @param names each of its names and keywords once
   * @param mayWriteAtCommit true for a held cursor, whose commit runs the rest of it
   * @param reads set for a query that may go unpinned
   * @param takesOwnSnapshots true if it calls a routine that does, so that a pin would tell nothing
   */
  public record Shape(
      Tokens tokens,
      Verb verb,
      List<Long> sequences,
      @Nullable TableSequences ofTarget,
      @Nullable TableSequences listed,
      long loneDraw,
      boolean maySetBack,
      boolean mayCommit,
      boolean mayDeallocate,
      boolean secret,
      Exposure exposure,
      String executes,
      boolean storesRows,
      boolean mayReturnWrittenRows,
      boolean isOnRows,
      boolean hasParameters,
      boolean hasLimit,
      List<String> names,
      boolean mayWriteAtCommit,
      Sorting sorting,
      @Nullable RowVersions versions,
      @Nullable ReadHistory reads,
      boolean takesOwnSnapshots) {
    /** Whether it is a query that is taken to have no effect. */
    public boolean isPlainRead() {
      return reads != null && !reads.mayHaveEffects();
    }

    /** Whether it ends a transaction and begins the next. */
    public boolean chains() {
      return tokens.has("and", "chain");
    }

    /** Whether the server runs it in a failed transaction. Other portals outlast a refusal. */
    public boolean runsWhenAborted() {
      return verb.endsTransaction()
          || verb == Verb.ROLLBACK_TO
          || verb == Verb.TWO_PHASE
          || tokens.size() == 0;
    }

    /** Whether its Bind may take a snapshot even if it has no arguments. */
    public boolean mayBeAnalysed() {
      return isOnRows || tokens.isAny(0, HOLD_A_QUERY);
    }

    /** Whether it has a parameter that is not one of a routine or statement which it defines. */
    public boolean wantsArguments() {
      return mayBeAnalysed()
          && hasParameters
          && !(tokens.is(0, "create") && tokens.hasAny(ROUTINES));
    }

    /** Whether it calls a procedure, and cannot commit unless one has changed. */
    public boolean reliesOnProcedures() {
      return !mayCommit
          && (tokens.is(0, "call") || (tokens.is(0, "do") && CALLS.matcher(tokens.text()).find()));
    }

    /** Whether a rule may add rows to its result, which only a Query gets. */
    public boolean mayMeetRules() {
      return verb == Verb.DATA && tokens.isAny(0, MEET_RULES);
    }

    /** Whether it takes its snapshot in its Bind, and may then wait for rows. */
    public boolean locksAsItReads() {
      return verb == Verb.DATA && !storesRows;
    }

    /** Whether it is a query that locks nothing. One that only draws a key reads no row. */
    public boolean readsAtBind() {
      return verb == Verb.QUERY && loneDraw == 0;
    }

    /** Whether it may run deferred checks, which wait for locks. */
    public boolean setsConstraints() {
      return SetCommand.isOfConstraints(tokens);
    }

    /** Whether it runs a cursor's query. */
    public boolean fetches() {
      return tokens.is(0, "fetch") || tokens.is(0, "move");
    }

    /** Whether it reads nothing, and still takes a snapshot. */
    public boolean onlyTakesASnapshot() {
      return tokens.isAny(0, DROP_STATE);
    }

    /** Whether it takes a snapshot, but outside a block may fail if a probe comes first. */
    public boolean mayStandAlone() {
      return (verb.commitsUnseen() && !tokens.is(0, "checkpoint")) || tokens.is(0, "discard");
    }

    public boolean isEmpty() {
      return tokens.size() == 0
          || (tokens.is(0, ";") && tokens.list().stream().allMatch(token -> token.is(";")));
    }

    /** Whether it commits as it ends, even in a pipeline. */
    public boolean commitsAtOnce() {
      return tokens.is(0, "vacuum")
          || tokens.is(0, "discard", "all")
          || (tokens.is(0, "reindex") && tokens.isAny(tokens.find(0, REINDEXED), MANY_TABLES))
          || (tokens.isAny(0, Verb.REWRITES) && !namesATable());
    }

    private boolean namesATable() {
      int next = tokens.is(1, "(") ? tokens.find(2, Set.of()) + 1 : 1;
      next += tokens.is(next, "verbose") ? 1 : 0;
      return !tokens.name(next).isEmpty() && !tokens.is(next, "using");
    }

    /** Whether it needs no probe, and one behind it is sure to be in the same transaction. */
    public boolean keepsTransaction() {
      return (verb == Verb.SESSION || verb == Verb.BEGIN) && !commitsAtOnce();
    }
  }

  private final Hints hints;
  private final boolean rowChanges;
  private final Hazards.Sequences sequences;

  /** Large ones that are in use. They count against the gateway's {@link MemoryBudget}. */
  private final Map<String, Shape> held = new HashMap<>();

  private final Cache<String, Shape> cache = Caches.ofWeight(MAX_CACHED_CHARS, String::length);
  private final LongOpenHashSet wellFormed = new LongOpenHashSet();
  private volatile Set<String> atomic;

  public StatementShapes(GatewayControl.Survey survey) {
    hints = survey.hints();
    rowChanges = survey.rowChanges();
    sequences = survey.hazards().sequences();
    atomic = hints.atomic();
  }

  /**
   * Whether the server has accepted the syntax of a query whose {@link SyntaxOutline} has this
   * hash.
   */
  public boolean isWellFormed(long form) {
    return wellFormed.contains(form);
  }

  public void noteWellFormed(long form) {
    if (wellFormed.size() == MAX_FORMS) {
      wellFormed.clear();
    }
    wellFormed.add(form);
  }

  /** From now on, any procedure may commit. */
  public void distrustProcedures() {
    if (!atomic.isEmpty()) {
      atomic = Set.of();
      cache.invalidateAll();
      held.clear();
    }
  }

  /** Small texts that differ only in comments share a key. A backslash may hide a string's end. */
  static String keyOf(String text) {
    return ParseCost.isLarge(text) || text.indexOf('\\') >= 0 ? text : SqlShape.key(text);
  }

  public boolean knows(String key) {
    return cache.asMap().containsKey(key) || held.containsKey(key);
  }

  public Shape of(String text) {
    return withKey(keyOf(text));
  }

  public Shape of(ParsedStatement statement) {
    return withKey(statement.shapeKey());
  }

  private Shape withKey(String text) {
    Shape shape = held.isEmpty() ? null : held.get(text);
    shape = shape == null ? cache.getIfPresent(text) : shape;
    if (shape == null) {
      shape = read(text);
      keep(text, shape);
    }
    return shape;
  }

  /** Keeps a shape that was {@link #read} elsewhere, at least until it is released. */
  public void hold(String text, Shape shape) {
    held.put(text, shape);
    keep(text, shape);
  }

  public void release(String text, Shape shape) {
    held.remove(text, shape);
  }

  /** Any thread may call it. */
  public Shape read(String text) {
    Tokens tokens = Tokens.of(text);
    Verb verb = Verb.of(tokens);
    List<Long> drawn = verb.isProbed() && verb != Verb.SCHEMA ? drawsIn(tokens) : List.of();
    Set<Long> picked = onlyOfTarget(tokens, drawn);
    List<String> names =
        IntStream.range(0, tokens.size()).mapToObj(tokens::name).distinct().toList();
    return new Shape(
        tokens,
        verb,
        drawn.stream().filter(it -> !picked.contains(it)).toList(),
        picked.isEmpty() ? null : TableSequences.of(tokens, serialsOfTarget(tokens), picked),
        drawn.isEmpty() ? null : ListedRows.of(tokens, sequences.serials()),
        drawn.size() == 1 && picked.isEmpty() && LoneDraw.isIn(tokens, names, sequences, hints)
            ? drawn.getFirst()
            : 0,
        verb.isProbed() && setsBack(tokens),
        tokens.isAny(0, Set.of("call", "do")) && Hints.mayCommit(tokens, atomic),
        Hints.mayDeallocate(text, hints.deallocating())
            || (tokens.is(0, "execute") && !hints.deallocating().isEmpty()),
        Outside.mayHoldPassword(tokens, hints.outgoing()),
        Exposure.of(text)
            .or(
                tokens.is(0, "show") || tokens.has("current_setting")
                    ? Exposure.IN_TEXT
                    : Exposure.NONE),
        executes(tokens),
        verb == Verb.DATA && storesRows(tokens),
        tokens.has("returning") || tokens.is(0, "execute"),
        tokens.isAny(0, ROW_STATEMENTS),
        tokens.list().stream().anyMatch(token -> token.kind() == Token.Kind.PARAMETER),
        Limit.isIn(tokens),
        names,
        tokens.is(0, "declare") && tokens.has("with", "hold"),
        new Sorting(tokens, hints.plainText()),
        RowVersions.ofTables(tokens, hints.plainTables()),
        verb == Verb.QUERY && drawn.isEmpty() && !peeks(tokens)
            ? ReadHistory.of(text, tokens, hints, rowChanges)
            : null,
        IntStream.range(0, tokens.size())
            .anyMatch(
                i -> tokens.is(i + 1, "(") && hints.manySnapshots().contains(tokens.name(i))));
  }

  private List<Hazards.Serial> serialsOfTarget(Tokens sql) {
    return sequences.serials().getOrDefault(sql.name(TableSequences.target(sql)), List.of());
  }

  /** The {@link Hazards.Sequences#namesakes} that it reaches only through its target's defaults. */
  private Set<Long> onlyOfTarget(Tokens sql, List<Long> drawn) {
    String target = sql.name(TableSequences.target(sql));
    Set<Long> namesakes = sequences.namesakes().getOrDefault(target, Set.of());
    return drawn.stream().anyMatch(namesakes::contains)
            && sequences(sql, target).stream().noneMatch(namesakes::contains)
        ? namesakes
        : Set.of();
  }

  private void keep(String text, Shape shape) {
    if (text.length() <= MAX_CACHED_CHARS) {
      cache.put(text, shape);
    }
  }

  private static String executes(Tokens sql) {
    return sql.isAny(0, MAY_EXECUTE) ? sql.name(sql.find(0, Set.of("execute")) + 1) : "";
  }

  private static boolean storesRows(Tokens sql) {
    return !sql.isAny(0, READS)
        || IntStream.range(0, sql.size())
            .anyMatch(i -> sql.isAny(i, WRITES) && sql.isAny(i - 1, AROUND_A_CTE));
  }

  /** The sequences that may be probed around code. */
  public List<Long> drawsIn(Tokens code) {
    List<Long> found = sequences.countable() ? sequences(code, "") : List.of();
    return found.isEmpty() || peeks(code) ? List.of() : found;
  }

  public boolean setsBack(Tokens sql) {
    return peeks(sql, SET_BACK);
  }

  public boolean peeks(Tokens sql) {
    return peeks(sql, Hints.PEEKS);
  }

  /** Whether it has one of the words, or leads to code that reads or sets a sequence. */
  private boolean peeks(Tokens sql, Set<String> words) {
    return IntStream.range(0, sql.size())
        .anyMatch(
            i ->
                words.contains(sql.name(i))
                    || (hints.peeking().contains(sql.name(i)) && !isAssignedColumn(sql, i))
                    || sequences.unsettling().contains(sql.name(i))
                    || (Repeatable.isBody(sql, i) && codePeeks(sql.string(i))));
  }

  private static boolean isLockMode(Tokens sql, int index) {
    return sql.is(index - 1, "for", "update") || sql.is(index - 3, "for", "no", "key", "update");
  }

  /** A column may share the name of the sequence that fills it. */
  private static boolean isAssignedColumn(Tokens sql, int index) {
    return sql.is(index + 1, "=") && (sql.is(index - 1, "set") || sql.is(index - 1, ","));
  }

  private boolean codePeeks(String body) {
    Tokens code = Tokens.of(body);
    return Hazards.unsettles(code) || peeks(code);
  }

  /** Every sequence that a name in the text could lead to, apart from one name. */
  private List<Long> sequences(Tokens sql, String except) {
    var found = new TreeSet<Long>();
    boolean writes =
        IntStream.range(0, sql.size()).anyMatch(i -> sql.isAny(i, MAY_DRAW) && !isLockMode(sql, i));
    DefaultUse defaults = new DefaultUse(sql);
    for (int i = 0; i < sql.size(); i++) {
      if (Repeatable.isBody(sql, i)) {
        found.addAll(sequences(Tokens.of(sql.string(i)), ""));
      }
      String name = sql.is(i, "nextval", "(") ? sql.sequenceAt(i + 2) : sql.name(i);
      List<Hazards.Drawing> columns =
          sql.is(i, "nextval") ? null : sequences.drawOnInsert().get(name);
      if (!name.equals(except)
          && (writes || sql.is(i + 1, "("))
          && (columns == null || defaults.mayFill(i, columns))) {
        found.addAll(hints.sequences().getOrDefault(name, List.of()));
      }
    }
    return List.copyOf(found);
  }
}
