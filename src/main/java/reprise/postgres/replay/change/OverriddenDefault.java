package reprise.postgres.replay.change;

import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reprise.postgres.sql.text.Durations;
import reprise.postgres.state.describe.Usage;

/** The settings whose defaults have no effect on a replay's sessions. */
enum OverriddenDefault {
  DEFAULT_TRANSACTION_ISOLATION,
  DEFAULT_TRANSACTION_DEFERRABLE,
  DEFAULT_TRANSACTION_READ_ONLY,
  STATEMENT_TIMEOUT,
  LOCK_TIMEOUT,
  TRANSACTION_TIMEOUT,
  IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
  IDLE_SESSION_TIMEOUT;

  String settingName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** How it has changed, in words, if that may matter. Null stands for PostgreSQL's own default. */
  Optional<String> change(@Nullable String before, @Nullable String after, Usage usage) {
    return canonical(before).equals(canonical(after)) || !matters(millis(after), usage)
        ? Optional.empty()
        : Optional.of(" is %s and was %s".formatted(canonical(after), canonical(before)));
  }

  /**
   * The capture shows whether a timeout would have ended one of its sessions. The other settings
   * act under contention, which a replay lacks.
   */
  private boolean matters(long timeout, Usage usage) {
    return switch (this) {
      case TRANSACTION_TIMEOUT -> timeout > 0 && timeout <= usage.transaction();
      case IDLE_IN_TRANSACTION_SESSION_TIMEOUT ->
          timeout > 0 && timeout <= usage.idleInTransaction();
      case IDLE_SESSION_TIMEOUT -> timeout > 0 && timeout <= usage.idle();
      // It does take effect, unless the capture is too old to have its transactions' modes.
      case DEFAULT_TRANSACTION_READ_ONLY -> usage.equals(Usage.UNKNOWN);
      default -> true;
    };
  }

  private String canonical(@Nullable String value) {
    String word = Objects.requireNonNullElse(value, "").toLowerCase(Locale.ROOT);
    return switch (this) {
      case DEFAULT_TRANSACTION_ISOLATION -> word.isEmpty() ? "read committed" : word;
      case DEFAULT_TRANSACTION_DEFERRABLE, DEFAULT_TRANSACTION_READ_ONLY ->
          word.matches("on|1|[ty].*") ? "on" : "off";
      default -> millis(value) + " ms";
    };
  }

  private static long millis(@Nullable String value) {
    return value == null ? 0 : Durations.millis(value);
  }
}
