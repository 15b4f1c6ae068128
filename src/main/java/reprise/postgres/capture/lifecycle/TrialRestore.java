package reprise.postgres.capture.lifecycle;

import java.util.Optional;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Failure;
import reprise.postgres.changes.logical.RowUse;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.state.base.Restore;
import reprise.postgres.state.describe.Beginning;
import reprise.postgres.state.stored.CaptureStart;

/**
 * Restores a new capture's schema on the test server, without its rows. So a missing extension or
 * locale, or SQL that the server's version rejects, is found at the start and not after the window.
 */
record TrialRestore(Optional<ServerUrl> test) {
  private static final Logger LOG = LoggerFactory.getLogger(TrialRestore.class);

  /** A syntax error at the name of the failing entry's own schema, object or owner. */
  private static final Pattern RESERVED_NAME =
      Pattern.compile("pg_restore failed: [^:]* (\\w+)[ :].*syntax error at or near \"\\1\"");

  /** A capture needs no test server, so one that is away or not set up only gets a warning. */
  void run(CaptureStart capture) {
    test.flatMap(url -> Database.ifAnswering(url, TrialRestore::skip))
        .ifPresent(
            server -> {
              try (server) {
                run(server, capture);
              }
            });
  }

  /** Whether statements can be mended there. A server that is away is expected to allow it. */
  boolean allowsMending() {
    try (Database server = test.flatMap(url -> Database.ifAnswering(url, _ -> {})).orElse(null)) {
      if (server == null || RowUse.isAllowedOn(server)) {
        return true;
      }
    }
    LOG.warn(
        "no write will be mended, as {} may not set session_replication_role", test.orElseThrow());
    return false;
  }

  private void run(Database server, CaptureStart capture) {
    Beginning beginning = capture.beginning();
    var missing = new TreeSet<>(beginning.shell().roles());
    missing.removeIf(server::hasRole);
    if (server.serverIdentity().equals(capture.opening.database())) {
      skip("the test URL leads to production's own server");
    } else if (!missing.isEmpty()) {
      skip(
          "the test server lacks the roles %s: run `reprise roles`"
              .formatted(String.join(", ", missing)));
    } else {
      try {
        new Restore(server, Restore.scratchName(), beginning, capture.base()).rehearse();
      } catch (Failure failure) {
        if (failure.kind == Failure.Kind.UNREACHABLE) {
          throw failure;
        }
        throw Failure.refused(
            "the capture was not started, since %s could not restore it: %s%s"
                .formatted(server.url(), failure.getMessage(), adviceOn(failure)));
      }
    }
  }

  private static String adviceOn(Failure failure) {
    String message = Failure.describe(failure);
    Matcher name = RESERVED_NAME.matcher(message);
    if (name.find()) {
      return (". That server reserves the name %s, which an older pg_restore does not quote: put"
              + " that server's pg_restore first on the PATH")
          .formatted(name.group(1));
    }
    return message.contains("syntax error")
        ? ". If pg_dump is newer than that server, put an older one first on the PATH"
        : "";
  }

  private static void skip(String why) {
    LOG.warn("it is not known whether this capture can be restored, as {}", why);
  }
}
