package reprise.postgres.gateway.statement;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.postgres.raw.Hints;
import reprise.sqltext.Lexer;

/**
 * Whether a statement may reach code that drops its session's prepared statements, and the probes'
 * with them, without naming a routine known for that. Every probe is then parsed afresh. A
 * gateway's workers share it.
 */
public final class Deallocation {
  private static final KeywordPattern WORTH_A_LOOK =
      new KeywordPattern("", "create|alter|deallocate", "\\s");

  /** A definition, or a command in a string for some routine to execute. */
  private static final Pattern BRINGS_CODE =
      Pattern.compile("(?i)\\b(create|alter)\\s|'\\s*deallocate\\s");

  private final Supplier<CompletableFuture<Done>> tellPeers;
  private volatile boolean possible;
  private volatile boolean pooled;
  private volatile @Nullable CompletableFuture<Done> announced;

  public Deallocation(Supplier<CompletableFuture<Done>> tellPeers) {
    this.tellPeers = tellPeers;
  }

  /** Behind a pooler, the next transaction's process may lack the probes' statements too. */
  public boolean isPossible() {
    return possible || pooled;
  }

  public boolean isPossibleInATransaction() {
    return possible;
  }

  public void setPooled(boolean now) {
    pooled = now;
  }

  public void setPossible(boolean now) {
    possible = now;
    announced = now ? announced : null;
  }

  /** Completes once every gateway knows that such code may come. */
  public CompletableFuture<Done> announce() {
    CompletableFuture<Done> earlier = announced;
    possible = true;
    announced = earlier == null ? tellPeers.get() : earlier;
    return announced;
  }

  /** Whether a client's query may bring such code. */
  public static boolean isBroughtBy(String query, Set<String> deallocating) {
    return WORTH_A_LOOK.isIn(query)
        && Lexer.statements(query).stream()
            .filter(text -> BRINGS_CODE.matcher(text).find())
            .anyMatch(text -> Hints.mayDeallocate(text, deallocating));
  }
}
