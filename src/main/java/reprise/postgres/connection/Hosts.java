package reprise.postgres.connection;

import static java.util.stream.Collectors.joining;

import java.net.ConnectException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import reprise.model.Failure;
import reprise.runtime.Address;

/**
 * The servers of a URL that names several, of which one at a time is production. A gateway only
 * relays a client's login, so it cannot try hosts as libpq does. It asks with its own instead.
 *
 * @param each a URL for each server, in the order of preference
 */
public record Hosts(List<ServerUrl> each, Wanted wanted) {
  /** Less than a primary takes to come back as a standby. */
  private static final Duration FRESH = Duration.ofMillis(200);

  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final String CANNOT_CONNECT_NOW = "57P03";
  private static final Map<Hosts, Choice> CHOICES = new ConcurrentHashMap<>();

  /** The values of {@code target_session_attrs} that can lead to a primary. */
  public enum Wanted {
    PRIMARY("NOT pg_catalog.pg_is_in_recovery()", "is a standby"),
    READ_WRITE("NOT pg_catalog.current_setting('transaction_read_only')::bool", "is read-only");

    private final String condition;
    private final String otherwise;

    Wanted(String condition, String otherwise) {
      this.condition = condition;
      this.otherwise = otherwise;
    }

    static Wanted parse(String text) {
      return switch (text) {
        case "primary" -> PRIMARY;
        case "read-write" -> READ_WRITE;
        default ->
            throw Failure.badInput(
                "target_session_attrs must be primary or read-write, since Reprise needs the"
                    + " primary");
      };
    }
  }

  private enum Fitness {
    FIT,
    UNFIT,
    /** It is slow, or turns Reprise's login down. It may still serve clients. */
    UNKNOWN
  }

  private record Answer(Fitness fitness, String words) {}

  /** The server that a new connection goes to. It completes on any thread. */
  CompletableFuture<Address> choose() {
    return CHOICES.computeIfAbsent(this, Choice::new).fresh();
  }

  /** The server that was chosen last, or else the first. */
  Address latest() {
    ServerUrl chosen = CHOICES.computeIfAbsent(this, Choice::new).chosen;
    return (chosen == null ? each.getFirst() : chosen).address();
  }

  private CompletableFuture<Answer> ask(ServerUrl server) {
    return CompletableFuture.supplyAsync(() -> answerOf(server), Thread::startVirtualThread)
        .completeOnTimeout(
            new Answer(Fitness.UNKNOWN, "is silent"), PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
  }

  private Answer answerOf(ServerUrl server) {
    try {
      return Database.askPlainly(server, "SELECT " + wanted.condition).equals("t")
          ? new Answer(Fitness.FIT, "")
          : new Answer(Fitness.UNFIT, wanted.otherwise);
    } catch (SQLException error) {
      boolean down =
          CANNOT_CONNECT_NOW.equals(error.getSQLState())
              || error.getCause() instanceof ConnectException;
      return down
          ? new Answer(Fitness.UNFIT, "takes no connections")
          : new Answer(Fitness.UNKNOWN, "says " + ServerUrl.explain(error));
    }
  }

  /** All of a process's connections share it, so one search is under way at a time. */
  private static final class Choice {
    private final Hosts hosts;
    private volatile @Nullable ServerUrl chosen;
    private volatile long foundNanos;
    private @Nullable CompletableFuture<Address> search;

    Choice(Hosts hosts) {
      this.hosts = hosts;
    }

    synchronized CompletableFuture<Address> fresh() {
      if (search == null || (search.isDone() && System.nanoTime() - foundNanos > FRESH.toNanos())) {
        search =
            CompletableFuture.supplyAsync(this::find, Thread::startVirtualThread)
                .whenComplete((_, _) -> foundNanos = System.nanoTime());
      }
      return search.copy();
    }

    /** It stays with a server that fits, even if an earlier one comes back as a second primary. */
    private Address find() {
      ServerUrl last = chosen;
      var ofLast = last == null ? null : hosts.ask(last);
      if (last != null && ofLast != null && ofLast.join().fitness == Fitness.FIT) {
        return last.address();
      }
      var answers =
          hosts.each.stream()
              .map(it -> ofLast != null && it.equals(last) ? ofLast : hosts.ask(it))
              .toList();
      var reasons = new ArrayList<String>();
      for (int i = 0; i < answers.size(); i++) {
        ServerUrl server = hosts.each.get(i);
        Answer answer = answers.get(i).join();
        if (answer.fitness == Fitness.FIT) {
          LoggerFactory.getLogger(Hosts.class).info("production is at {}", server.address());
          chosen = server;
          return server.address();
        }
        reasons.add(server.address() + " " + answer.words);
      }
      // A full server, or a changed password of Reprise's, must not keep clients out.
      if (last != null && ofLast != null && ofLast.join().fitness == Fitness.UNKNOWN) {
        return last.address();
      }
      chosen = null;
      throw Failure.failed(
          Failure.Code.SERVER_FAULT, "no host is the primary: " + String.join("; ", reasons));
    }
  }

  @Override
  public String toString() {
    return each.stream().map(it -> it.address().toString()).collect(joining(","));
  }
}
