package reprise.postgres.proxy;

import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.pgwire.Frame;
import reprise.postgres.text.Tokens;

/**
 * Whether the database has code that may drop a session's prepared statements, and the probes' with
 * them. Any statement may reach that code, so every probe is then parsed afresh. A gateway's
 * workers share it.
 */
final class Deallocation {
  private static final Pattern WORD = Pattern.compile("(?i)\\bdeallocate\\b");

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
  @Nullable CompletableFuture<Done> awaitedBy(Frame message) {
    CompletableFuture<Done> earlier = announced;
    if ((earlier != null && earlier.isDone()) || !bringsCode(message)) {
      return null;
    }
    possible = true;
    announced = earlier == null ? tellPeers.get() : earlier;
    return announced;
  }

  /** In a routine's body, or as a command for a routine to execute. */
  private static boolean bringsCode(Frame message) {
    String text = SessionMemory.textOf(message).toLowerCase(Locale.ROOT);
    if (!text.contains("deallocate")) {
      return false;
    }
    Tokens sql = Tokens.of(text);
    boolean creates = text.contains("create");
    return IntStream.range(0, sql.size())
        .mapToObj(i -> WORD.matcher(sql.string(i).strip()))
        .anyMatch(string -> creates ? string.find() : string.lookingAt());
  }
}
