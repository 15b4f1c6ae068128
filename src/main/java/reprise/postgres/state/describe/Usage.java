package reprise.postgres.state.describe;

import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How a capture's clients used their sessions, where a replay does otherwise. The times are the
 * longest, in milliseconds.
 *
 * @param defaulted the settings that the server reports, and that some client's start-up left alone
 * @param roles words of their statements that may name roles. None before format 5.
 * @param setsCommitMode whether a client named {@code synchronous_commit}. Never before format 12.
 */
public record Usage(
    long idle,
    long idleInTransaction,
    long transaction,
    long serializableSessions,
    Set<String> defaulted,
    Set<String> roles,
    Boolean setsCommitMode) {
  public static final Usage NONE = new Usage(0, 0, 0, 0, Set.of(), Set.of(), false);

  /** That of a capture before format 4, which any timeout may have cut short. */
  public static final Usage UNKNOWN =
      new Usage(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE, 0, Set.of(), Set.of(), false);

  public Usage {
    defaulted = new TreeSet<>(Objects.requireNonNullElse(defaulted, Set.of()));
    setsCommitMode = Objects.requireNonNullElse(setsCommitMode, false);
    roles = new TreeSet<>(Objects.requireNonNullElse(roles, Set.of()));
  }

  public Usage and(Usage other) {
    return new Usage(
        Math.max(idle, other.idle),
        Math.max(idleInTransaction, other.idleInTransaction),
        Math.max(transaction, other.transaction),
        serializableSessions + other.serializableSessions,
        Stream.concat(defaulted.stream(), other.defaulted.stream()).collect(Collectors.toSet()),
        Stream.concat(roles.stream(), other.roles.stream()).collect(Collectors.toSet()),
        setsCommitMode || other.setsCommitMode);
  }
}
