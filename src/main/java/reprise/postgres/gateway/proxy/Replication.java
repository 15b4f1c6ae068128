package reprise.postgres.gateway.proxy;

import java.util.Locale;
import java.util.Map;
import java.util.Set;
import reprise.pgwire.Frame;
import reprise.postgres.gateway.record.SessionMemory;
import reprise.postgres.gateway.statement.ParseCost;
import reprise.postgres.sql.text.Tokens;

/** A replication connection takes no extended messages, and so no probes. */
final class Replication {
  /** The server takes any unique prefix of a Boolean. */
  private static final Set<String> FALSE = Tokens.words("0 of off n no f fa fal fals false");

  private static final Set<String> COMMANDS =
      Tokens.words(
          "identify_system show timeline_history create_replication_slot alter_replication_slot"
              + " read_replication_slot drop_replication_slot start_replication upload_manifest"
              + " base_backup");

  private Replication() {}

  static boolean isAskedFor(Map<String, String> parameters) {
    return !FALSE.contains(parameters.getOrDefault("replication", "off").toLowerCase(Locale.ROOT));
  }

  /** Whether the server also runs SQL on the connection. */
  static boolean isLogical(Map<String, String> parameters) {
    return "database".equals(parameters.get("replication"));
  }

  static boolean isSql(Frame request) {
    if (request.type() != 'Q') {
      return false;
    }
    if (request.missingBytes() > 0) {
      return true;
    }
    String text = SessionMemory.textOf(request);
    return ParseCost.isLarge(text) || !(text.isBlank() || Tokens.of(text).isAny(0, COMMANDS));
  }
}
