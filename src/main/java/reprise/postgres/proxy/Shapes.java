package reprise.postgres.proxy;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import reprise.postgres.raw.Hints;
import reprise.postgres.text.Outside;
import reprise.postgres.text.Repeatable;
import reprise.postgres.text.Tokens;
import reprise.postgres.text.Verb;

/** Reads each statement text once, and keeps a bounded number of the results. */
final class Shapes {
  /** The first words of statements that the server analyses as it parses them. */
  static final Set<String> ROW_STATEMENTS =
      Tokens.words("select values table with insert update delete merge declare explain (");

  private static final int MAX_CACHED_CHARS = 8 << 20;
  private static final int MAX_FORMS = 100_000;
  private static final Set<String> MAY_DRAW =
      Tokens.words("insert update delete merge copy call do execute nextval");

  /**
   * What the proxy needs to know of a statement.
   *
   * @param sequences those to probe around it
   * @param mayCommit true for a CALL or DO that may end its own transaction
   * @param secret true if its strings or arguments may hold a password
   */
  record Shape(
      Tokens tokens,
      Verb verb,
      List<Long> sequences,
      boolean mayCommit,
      boolean secret,
      boolean keyLookup) {}

  final Hints hints;
  private final Map<String, Shape> cache = new HashMap<>();
  private final LongOpenHashSet wellFormed = new LongOpenHashSet();
  private long cachedChars;

  Shapes(Hints hints) {
    this.hints = hints;
  }

  /** Whether the server has accepted the syntax of a query of this {@link SimpleQuery#form}. */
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
      boolean draws = verb.isProbed() && verb != Verb.SCHEMA && !peeks(tokens);
      boolean mayCommit =
          tokens.isAny(0, Set.of("call", "do")) && Hints.mayCommit(tokens, hints.atomic());
      boolean secret = Outside.mayHoldPassword(tokens, hints.outgoing());
      shape =
          new Shape(
              tokens,
              verb,
              draws ? sequences(tokens) : List.of(),
              mayCommit,
              secret,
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

  private boolean peeks(Tokens sql) {
    return IntStream.range(0, sql.size())
        .anyMatch(
            i ->
                Hints.PEEKS.contains(sql.name(i))
                    || hints.peeking().contains(sql.name(i))
                    || (Repeatable.isBody(sql, i) && peeks(Tokens.of(sql.string(i)))));
  }

  /** Every sequence that a name in the text could lead to. Too many cost only time. */
  private List<Long> sequences(Tokens sql) {
    var found = new TreeSet<Long>();
    boolean writes = sql.hasAny(MAY_DRAW);
    for (int i = 0; i < sql.size(); i++) {
      if (Repeatable.isBody(sql, i)) {
        found.addAll(sequences(Tokens.of(sql.string(i))));
      }
      String name = sql.is(i, "nextval", "(") ? sql.sequenceAt(i + 2) : sql.name(i);
      if (writes || sql.is(i + 1, "(")) {
        found.addAll(hints.sequences().getOrDefault(name, List.of()));
      }
    }
    return List.copyOf(found);
  }
}
