package reprise.postgres.proxy;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.pgwire.Frame;
import reprise.postgres.raw.Hints;
import reprise.sqltext.Lexer;

/**
 * Whether a statement may reach code that drops its session's prepared statements, and the probes'
 * with them, without naming a routine known for that. Every probe is then parsed afresh. A
 * gateway's workers share it.
 */
final class Deallocation {
  /** A definition, or a command in a string for some routine to execute. */
  private static final Pattern BRINGS_CODE =
      Pattern.compile("(?i)\\b(create|alter)\\s|'\\s*deallocate\\s");

  private final Supplier<CompletableFuture<Done>> tellPeers;
  private volatile boolean possible;
  private volatile @Nullable CompletableFuture<Done> announced;

  Deallocation(Supplier<CompletableFuture<Done>> tellPeers) {
    this.tellPeers = tellPeers;
  }

  boolean isPossible() {
    return possible;
  }

  void setPossible(boolean now) {
    possible = now;
    announced = now ? announced : null;
  }

  /** If a client's message may bring such code, what it waits for: that every gateway knows. */
  @Nullable CompletableFuture<Done> awaitedBy(Frame message, Hints hints) {
    CompletableFuture<Done> earlier = announced;
    if ((earlier != null && earlier.isDone())
        || !bringsCode(SessionMemory.textOf(message), hints.deallocating())) {
      return null;
    }
    possible = true;
    announced = earlier == null ? tellPeers.get() : earlier;
    return announced;
  }

  private static boolean bringsCode(String query, Set<String> deallocating) {
    return Hints.mayDeallocate(query, deallocating)
        && Lexer.statements(query).stream()
            .filter(text -> Hints.mayDeallocate(text, deallocating))
            .anyMatch(text -> BRINGS_CODE.matcher(text).find());
  }
}
