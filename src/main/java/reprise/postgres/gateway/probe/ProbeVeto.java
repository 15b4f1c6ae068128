package reprise.postgres.gateway.probe;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.postgres.gateway.statement.KeywordPattern;
import reprise.postgres.sql.text.Repeatable;
import reprise.postgres.sql.text.Tokens;
import reprise.sqltext.Lexer;

/**
 * Ends all probing for the rest of a capture, once a client brings a change under which other
 * clients would notice it. A {@link PileUp} or too much {@link AddedLatency} ends it for a while,
 * twice as long each time. A gateway's workers share it.
 */
public final class ProbeVeto {
  private static final KeywordPattern WORTH_A_LOOK =
      new KeywordPattern("", "rule|revoke|view|rename", "");
  private static final Pattern MAKES_A_RULE =
      Pattern.compile("(?i)\\bcreate\\s+(or\\s+replace\\s+)?rule\\b");
  private static final Pattern OF_A_VIEW = Pattern.compile("(?i)\\bas\\s+on\\s+select\\b");
  private static final Pattern QUERIES =
      Pattern.compile("(?i)(\\bdo(\\s+(also|instead))?|;)[\\s(]*+(select|values|with|table)\\b");
  private static final Pattern LEADS_TO_A_TABLE =
      Pattern.compile("(?i)\\b(create\\s+(\\w+\\s+){0,4}(view|rule)|rename)\\b");
  private static final Pattern REVOKES =
      Pattern.compile("(?i)\\brevoke\\s[^;']{0,200}?\\bon\\s[^;']*+");
  private static final Pattern WORD = Pattern.compile("[\\w$\\P{ASCII}]+");
  private static final Set<String> PROBED = probed();
  private static final Duration FIRST_PAUSE = Duration.ofSeconds(30);

  private final Function<String, CompletableFuture<Done>> tellPeers;
  private final Function<Loss, CompletableFuture<Done>> tellOfPause;
  private volatile @Nullable String cause;
  private volatile @Nullable Loss paused;
  private volatile long pausedUntil;
  private Duration nextPause = FIRST_PAUSE;

  public ProbeVeto(
      Function<String, CompletableFuture<Done>> tellPeers,
      Function<Loss, CompletableFuture<Done>> tellOfPause) {
    this.tellPeers = tellPeers;
    this.tellOfPause = tellOfPause;
  }

  /** Why no session may be probed now, if so. */
  public @Nullable Loss inForce() {
    String lasting = cause;
    if (lasting != null) {
      return Loss.unrecordable(lasting);
    }
    return isPaused() ? paused : null;
  }

  private boolean isPaused() {
    return paused != null && System.nanoTime() - pausedUntil < 0;
  }

  public synchronized void reset() {
    cause = null;
    paused = null;
    nextPause = FIRST_PAUSE;
  }

  public synchronized Done pause(Loss why) {
    if (!isPaused()) {
      pausedUntil = System.nanoTime() + nextPause.toNanos();
      paused = why;
      nextPause = nextPause.multipliedBy(2);
    }
    return Done.DONE;
  }

  public CompletableFuture<Done> announcePause(Loss why) {
    pause(why);
    return tellOfPause.apply(why);
  }

  public @Nullable String cause() {
    return cause;
  }

  public void set(@Nullable String now) {
    cause = now;
  }

  /** Completes once every gateway knows. */
  public CompletableFuture<Done> announce(String why) {
    cause = why;
    return tellPeers.apply(why);
  }

  /** The cause, if the query calls for a veto. {@code answering} is as in the hazards. */
  public static @Nullable String calledForBy(String query, Set<String> answering) {
    if (!WORTH_A_LOOK.isIn(query)) {
      return null;
    }
    for (String statement : Lexer.statements(query)) {
      Tokens sql = Tokens.of(statement);
      if (!sql.isAny(0, Set.of("create", "alter", "do", "revoke"))) {
        continue;
      }
      String text = withoutComments(sql);
      if ((MAKES_A_RULE.matcher(text).find()
              && QUERIES.matcher(text).find()
              && !OF_A_VIEW.matcher(text).find())
          || (LEADS_TO_A_TABLE.matcher(text).find() && names(sql, answering))) {
        return "a client made a rule that returns rows, or a way to reach one";
      }
      if (REVOKES.matcher(text).results().anyMatch(it -> isProbed(Tokens.of(it.group())))) {
        return "a client revoked a right that the gateway's probes need";
      }
    }
    return null;
  }

  static String withoutComments(Tokens sql) {
    return IntStream.range(0, sql.size())
        .mapToObj(i -> Repeatable.isBody(sql, i) ? Tokens.of(sql.string(i)) : sql.slice(i, i + 1))
        .map(Tokens::canonical)
        .collect(Collectors.joining(" "));
  }

  private static boolean isProbed(Tokens revoke) {
    return (revoke.has("schema") && revoke.has("pg_catalog")) || names(revoke, PROBED);
  }

  /** Code in strings counts. */
  static boolean names(Tokens sql, Set<String> names) {
    return IntStream.range(0, sql.size())
        .anyMatch(
            i ->
                names.contains(sql.name(i))
                    || WORD.matcher(sql.string(i))
                        .results()
                        .anyMatch(it -> names.contains(it.group())));
  }

  private static Set<String> probed() {
    var names = new HashSet<>(Set.of("pg_class", "pg_inherits", "pg_proc", "plpgsql"));
    names.addAll(ProbeQuery.functions(false));
    names.addAll(ProbeQuery.functions(true));
    return names;
  }
}
