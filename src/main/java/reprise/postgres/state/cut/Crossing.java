package reprise.postgres.state.cut;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import reprise.model.Json;
import reprise.postgres.changes.logical.Edit;
import reprise.postgres.changes.logical.RowKeys;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;
import reprise.run.Slice;

/**
 * What crosses a slice's two cuts, by session. The test gateways read it from the test database.
 *
 * @param sessions the changes that bring each to its state at the first cut
 * @param earlier the transactions that are open at the first cut
 * @param ownUntil the last steps of the slice's own that are open at the second
 * @param hasLocks whether any session takes an advisory lock again
 */
public record Crossing(
    Map<Long, List<SessionChange>> sessions,
    Map<Long, Earlier> earlier,
    Map<Long, Long> ownUntil,
    boolean hasLocks) {
  /** {@code edits} are to be applied at its commit, and may be none. */
  public record Earlier(long commit, long last, List<byte[]> edits) {}

  public static Crossing of(Slice slice, Cuts cuts, RowKeys keys) {
    CutIndex index = cuts.index;
    var earlier = new HashMap<Long, Earlier>();
    for (Span span : index.across(slice.from())) {
      List<byte[]> edits =
          span.xid() == 0 || span.commit() < slice.from()
              ? List.of()
              : Edit.inSteps(cuts.changesOf(span.xid()), keys);
      earlier.put(span.session(), new Earlier(span.commit(), span.last(), edits));
    }
    var ownUntil = new HashMap<Long, Long>();
    leaving(slice, index).forEach(span -> ownUntil.put(span.session(), span.last()));
    Map<Long, List<SessionChange>> sessions = index.sessionsAt(slice.from());
    return new Crossing(
        sessions,
        earlier,
        ownUntil,
        sessions.values().stream().flatMap(List::stream).anyMatch(SessionChange::takesLock));
  }

  /** The first cut at which all of a slice's own transactions have ended. */
  public static long endOf(Slice slice, CutIndex index) {
    return 1
        + leaving(slice, index).stream().mapToLong(Span::last).reduce(slice.until(), Math::max);
  }

  private static List<Span> leaving(Slice slice, CutIndex index) {
    return index.across(slice.until() + 1).stream()
        .filter(it -> it.first() >= slice.from())
        .toList();
  }

  public void saveIn(Database database) {
    database.execute("CREATE TABLE reprise.crossing (json bytea)");
    database.rows(
        "INSERT INTO reprise.crossing VALUES (convert_to(?, 'UTF8')) RETURNING 1",
        Json.MAPPER.writeValueAsString(this));
  }

  public static Crossing read(ServerUrl url) {
    try (var database = new Database(url)) {
      return Json.MAPPER.readValue(database.bytes("TABLE reprise.crossing"), Crossing.class);
    }
  }
}
