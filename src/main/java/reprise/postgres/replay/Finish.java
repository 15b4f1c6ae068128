package reprise.postgres.replay;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import reprise.capture.CaptureSource;
import reprise.capture.Manifest;
import reprise.model.Touch;
import reprise.postgres.base.Needs;
import reprise.postgres.base.Sequences;
import reprise.postgres.server.Database;
import reprise.postgres.server.OffLoop;
import reprise.replay.TestDatabase.FinalState;
import reprise.run.Runs;
import reprise.vault.Vault;

/** Ends a run on the test database, off the loop. */
record Finish(OffLoop loop, Vault vault, Manifest capture, Attempt.Ticket ticket) {
  FinalState finalState(Database database) {
    CaptureSource.Closing closing = Objects.requireNonNull(capture.closing());
    var contents = new Contents(database, closing.digests());
    contents.excuseStaleViews(capture.opening().digests());
    var notes = new ArrayList<String>();
    var doubtful = new ArrayList<>(contents.views());
    long foreignWrites =
        database.number("SELECT count(DISTINCT xmin::text) FROM reprise.foreign_writes");
    if (!ticket.racesSettled() && foreignWrites == 0) {
      List<String> raced = Needs.read(loop, vault, capture.folder()).racedTables();
      List<String> differing = closing.digests().differences(contents.digests());
      var races = new Races(new Runs(loop.env(), vault), ticket.run());
      boolean alike =
          differing.stream().noneMatch(it -> covers(raced, it) && !isInDoubt(closing, it));
      if (!(alike && loop.call(races::settle)) && loop.call(races::isLost)) {
        doubtful.addAll(raced);
        notes.add(
            "Writes that raced in production may have come out differently. A replay in which all"
                + " that depends on them matches, as on an unchanged server, would settle that.");
      }
    }
    if (!contents.uncompared.isEmpty()) {
      notes.add("Not compared: " + String.join(", ", contents.uncompared) + ".");
    }
    loop.call(() -> vault.get(capture.folder(), Sequences.KEY))
        .map(Sequences.CODEC::decode)
        .filter(sequences -> !sequences.positions().isEmpty())
        .ifPresent(
            sequences -> {
              sequences.applyTo(database);
              notes.add("The values of sequences are copied from production, not compared.");
            });
    if (!ticket.changes().isEmpty()) {
      notes.add("Unlike on production, " + String.join("; ", ticket.changes()) + ".");
    }
    return new FinalState(contents.digests(), foreignWrites, doubtful, String.join(" ", notes));
  }

  private static boolean isInDoubt(CaptureSource.Closing closing, String table) {
    return closing.caveats().stream().anyMatch(caveat -> covers(caveat.tables(), table));
  }

  private static boolean covers(List<String> tables, String table) {
    return tables.contains(table) || tables.contains(Touch.EVERY_TABLE);
  }
}
