package reprise.postgres.state.advance;

import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.model.Hashes;
import reprise.postgres.connection.Database;
import reprise.postgres.state.base.NewDatabase;
import reprise.postgres.state.stored.CaptureStart;
import reprise.runtime.Cluster;

/**
 * The databases on a test server that a cluster keeps at a capture's base, and copies for each run.
 * It knows them by their comments. One that the user has renamed is the user's.
 */
public final class Templates {
  private static final String RESTORED = " restored ";
  private static final String ADOPTED = " adopted";
  private static final String PREFIX = "template_reprise_";

  /** Comes before the name under which a template was sealed. Earlier releases noted none. */
  private static final String NAMED = ", as ";

  /** {@code isOwn} is false if it may have been renamed. */
  private record Template(String name, String mark, boolean isOwn) {}

  private final String mark;

  public Templates(Cluster cluster) {
    mark = "Template of Reprise cluster " + cluster.id() + " for capture ";
  }

  /** Tells a capture from others of its name. Its folder is a secret. */
  static String idOf(String folder) {
    return Captures.nameOf(folder) + " " + hash(folder);
  }

  static String newName() {
    return PREFIX + hash(UUID.randomUUID().toString());
  }

  static String hash(String text) {
    return HexFormat.of().toHexDigits(Hashes.of(text));
  }

  /** The comment of one that was restored. It serves only while these terms stay the same. */
  String restoredMark(CaptureStart capture, String terms) {
    return mark + idOf(capture.folder) + "," + RESTORED + hash(terms);
  }

  /** The clone that was adopted for a capture. */
  public Optional<String> adopted(Database server, CaptureStart capture) {
    return find(server, adoptedMark(capture.folder));
  }

  /** An earlier clone becomes the user's again. */
  void adopt(Database server, String name, CaptureStart capture) {
    adopted(server, capture)
        .ifPresent(
            earlier -> {
              NewDatabase.comment(server, earlier, "");
              server.execute(
                  "ALTER DATABASE %s RESET default_transaction_read_only"
                      .formatted(Database.quote(earlier)));
            });
    seal(server, name, adoptedMark(capture.folder));
  }

  /**
   * A scheduler such as pg_cron stays connected to its database, and would keep it from being
   * copied.
   */
  static void endWorkers(Database server, String name) {
    server.rows(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = ? AND"
            + " current_setting('is_superuser')::bool AND backend_type NOT IN ('client backend',"
            + " 'parallel worker', 'autovacuum worker')",
        name);
  }

  private String adoptedMark(String folder) {
    return mark + idOf(folder) + "," + ADOPTED;
  }

  Optional<String> find(Database server, String comment) {
    return all(server).filter(it -> it.mark.equals(comment)).map(Template::name).findFirst();
  }

  /** Those that a restore can make again. */
  List<String> restored(Database server) {
    return own(server, comment -> !comment.endsWith(ADOPTED));
  }

  /** All but the clones that were adopted for these captures. */
  public List<String> dispensable(Database server, List<Manifest> captures) {
    List<String> needed = captures.stream().map(it -> adoptedMark(it.folder())).toList();
    return own(server, comment -> !needed.contains(comment));
  }

  /** All that hold a capture of this name, even those that were renamed. */
  public List<String> holding(Database server, String capture) {
    return server.column(
        "SELECT datname FROM pg_database WHERE shobj_description(oid, 'pg_database') ^@ ?",
        mark + capture + " ");
  }

  /** It must still allow connections, or pg_upgrade would refuse the whole server. */
  static void seal(Database server, String name, String comment) {
    server.execute(
        "ALTER DATABASE %s SET default_transaction_read_only = on".formatted(Database.quote(name)));
    NewDatabase.comment(server, name, comment + NAMED + name);
  }

  private List<String> own(Database server, Predicate<String> marks) {
    return all(server).filter(it -> it.isOwn && marks.test(it.mark)).map(Template::name).toList();
  }

  private static Stream<Template> unlessRenamed(String name, String comment) {
    String[] parts = comment.split(NAMED, 2);
    if (parts.length == 1) {
      return Stream.of(new Template(name, comment, name.matches(PREFIX + "\\p{XDigit}{16}")));
    }
    return parts[1].equals(name) ? Stream.of(new Template(name, parts[0], true)) : Stream.empty();
  }

  private Stream<Template> all(Database server) {
    return server
        .rows(
            """
            SELECT datname, comment FROM pg_database, shobj_description(oid, 'pg_database') AS comment
            WHERE starts_with(comment, ?) AND pg_has_role(datdba, 'USAGE') ORDER BY oid DESC
            """,
            mark)
        .stream()
        .flatMap(row -> unlessRenamed(row.getFirst(), row.getLast()));
  }
}
