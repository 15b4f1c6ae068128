package reprise.postgres.proxy;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import reprise.postgres.raw.Hazards;
import reprise.postgres.raw.Hints;
import reprise.postgres.text.Outside;
import reprise.postgres.text.Repeatable;
import reprise.postgres.text.Tokens;
import reprise.postgres.text.Verb;
import reprise.sqltext.Token;

/** Reads each statement text once, and keeps a bounded number of the results. */
final class Shapes {
  /** The first words of statements that the server analyses as it parses them. */
  static final Set<String> ROW_STATEMENTS =
      Tokens.words("select values table with insert update delete merge declare explain (");

  private static final int MAX_CACHED_CHARS = 8 << 20;
  private static final int MAX_FORMS = 100_000;
  private static final Set<String> HOLD_A_QUERY = Tokens.words("call create");
  private static final Set<String> ROUTINES = Tokens.words("function procedure");
  private static final Set<String> MAY_EXECUTE = Tokens.words("execute explain create");
  private static final Set<String> DROP_STATE = Tokens.words("close deallocate");
  private static final Set<String> REINDEXED = Tokens.words("index table schema database system");
  private static final Set<String> MANY_TABLES = Tokens.words("schema database system");
  private static final Set<String> READS = Tokens.words("select values table with (");
  private static final Set<String> WRITES = Tokens.words("insert update delete merge");
  private static final Set<String> AROUND_A_CTE = Tokens.words("( )");
  private static final Set<String> MAY_DRAW =
      Tokens.words("insert update delete merge copy call do execute nextval");

  /**
   * What the proxy needs to know of a statement.
   *
   * @param sequences those to probe around it
   * @param mayCommit true for a CALL or DO that may end its own transaction
   * @param mayDeallocate true if it may drop the probes' statements, whatever its tag says
   * @param secret true if its strings or arguments may hold a password
   * @param executes the name of the prepared statement that it runs, if any
   * @param storesRows true if the server runs it to its end before it sends the first row
   */
  record Shape(
      Tokens tokens,
      Verb verb,
      List<Long> sequences,
      boolean mayCommit,
      boolean mayDeallocate,
      boolean secret,
      String executes,
      boolean storesRows,
      boolean keyLookup) {
    /** Whether it ends a transaction and begins the next. */
    boolean chains() {
      return tokens.has("and", "chain");
    }

    /** Whether the server runs it in a failed transaction. Other portals outlast a refusal. */
    boolean runsWhenAborted() {
      return verb.endsTransaction()
          || verb == Verb.ROLLBACK_TO
          || verb == Verb.TWO_PHASE
          || tokens.size() == 0;
    }

    /** Whether its Bind may take a snapshot even if it has no arguments. */
    boolean mayBeAnalysed() {
      return tokens.isAny(0, ROW_STATEMENTS) || tokens.isAny(0, HOLD_A_QUERY);
    }

    /** Whether it has a parameter that is not one of a routine or statement which it defines. */
    boolean wantsArguments() {
      return mayBeAnalysed()
          && tokens.list().stream().anyMatch(token -> token.kind() == Token.Kind.PARAMETER)
          && !(tokens.is(0, "create") && tokens.hasAny(ROUTINES));
    }

    /** Whether it may run deferred checks, which wait for locks. */
    boolean setsConstraints() {
      return tokens.is(0, "set", "constraints");
    }

    /** Whether it reads nothing, and still takes a snapshot. */
    boolean onlyTakesASnapshot() {
      return tokens.isAny(0, DROP_STATE);
    }

    /** Whether it takes a snapshot, but outside a block may fail if a probe comes first. */
    boolean mayStandAlone() {
      return (verb.commitsUnseen() && !tokens.is(0, "checkpoint")) || tokens.is(0, "discard");
    }

    /** Whether it stands alone, and may hold a connection's password. */
    boolean standsAloneWithSecrets() {
      return tokens.is(0, "alter", "system") || tokens.is(0, "create", "subscription");
    }

    /** Whether it commits as it ends, even in a pipeline. */
    boolean commitsAtOnce() {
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
    boolean keepsTransaction() {
      return (verb == Verb.SESSION || verb == Verb.BEGIN) && !commitsAtOnce();
    }
  }

  private final Hints hints;
  private final Map<String, List<Hazards.Drawing>> drawOnInsert;
  private final Map<String, Shape> cache = new HashMap<>();
  private final LongOpenHashSet wellFormed = new LongOpenHashSet();
  private long cachedChars;

  Shapes(Control.Survey survey) {
    hints = survey.hints();
    drawOnInsert = survey.hazards().drawOnInsert();
  }

  /** Whether the server has accepted the syntax of a query whose {@link Outline} has this hash. */
  boolean isWellFormed(long form) {
    return wellFormed.contains(form);
  }

  void noteWellFormed(long form) {
    if (wellFormed.size() == MAX_FORMS) {
      wellFormed.clear();
    }
    wellFormed.add(form);
  }

  Shape of(String text) {
    Shape shape = cache.get(text);
    if (shape == null) {
      Tokens tokens = Tokens.of(text);
      Verb verb = Verb.of(tokens);
      boolean draws = verb.isProbed() && verb != Verb.SCHEMA;
      boolean mayCommit =
          tokens.isAny(0, Set.of("call", "do")) && Hints.mayCommit(tokens, hints.atomic());
      boolean secret = Outside.mayHoldPassword(tokens, hints.outgoing());
      shape =
          new Shape(
              tokens,
              verb,
              draws ? drawsIn(tokens) : List.of(),
              mayCommit,
              Hints.mayDeallocate(text, hints.deallocating())
                  || (tokens.is(0, "execute") && !hints.deallocating().isEmpty()),
              secret,
              executes(tokens),
              verb == Verb.DATA && storesRows(tokens),
              verb == Verb.QUERY && KeyLookup.is(tokens, hints));
      cachedChars += text.length() * 16L;
      if (cachedChars > MAX_CACHED_CHARS) {
        cache.clear();
        cachedChars = 0;
      }
      cache.put(text, shape);
    }
    return shape;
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
  List<Long> drawsIn(Tokens code) {
    return peeks(code) ? List.of() : sequences(code);
  }

  boolean peeks(Tokens sql) {
    return IntStream.range(0, sql.size())
        .anyMatch(
            i ->
                Hints.PEEKS.contains(sql.name(i))
                    || hints.peeking().contains(sql.name(i))
                    || (Repeatable.isBody(sql, i) && peeks(Tokens.of(sql.string(i)))));
  }

  /** Every sequence that a name in the text could lead to. A probe locks its sequence. */
  private List<Long> sequences(Tokens sql) {
    var found = new TreeSet<Long>();
    boolean writes = sql.hasAny(MAY_DRAW);
    Defaults defaults = new Defaults(sql);
    for (int i = 0; i < sql.size(); i++) {
      if (Repeatable.isBody(sql, i)) {
        found.addAll(sequences(Tokens.of(sql.string(i))));
      }
      String name = sql.is(i, "nextval", "(") ? sql.sequenceAt(i + 2) : sql.name(i);
      List<Hazards.Drawing> columns = sql.is(i, "nextval") ? null : drawOnInsert.get(name);
      if ((writes || sql.is(i + 1, "(")) && (columns == null || defaults.mayFill(i, columns))) {
        found.addAll(hints.sequences().getOrDefault(name, List.of()));
      }
    }
    return List.copyOf(found);
  }
}
