package reprise.cli;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import reprise.capture.Basis;
import reprise.capture.CaptureSource;
import reprise.capture.CaptureStatus;
import tools.jackson.databind.node.ObjectNode;

/**
 * Adds to what a command shows of a capture whether it has row changes, and where to recover a
 * clone to.
 */
final class BasisText {

  private BasisText() {}

  /** A capture whose base is damaged is shown without. */
  static CompletableFuture<BaseCommand.Reply> add(
      CaptureSource source, CaptureStatus status, String text) {
    ObjectNode json = CaptureText.json(status);
    return source
        .basisOf(status.capture())
        .exceptionally(_ -> Optional.empty())
        .thenApply(
            basis -> {
              basis.ifPresent(
                  it ->
                      json.put("row_changes", it.rowChanges() && status.rowChangesLost() == null));
              Basis.Target target = basis.map(Basis::recoverTo).orElse(null);
              if (target == null) {
                return new BaseCommand.Reply(0, json, text);
              }
              String time = target.printedTime();
              json.putObject("recover_to").put("time", time).put("lsn", target.lsn());
              String advice =
                  json.get("row_changes").asBoolean()
                      ? "Recover a clone of production to %s or to the LSN %s, for 'reprise adopt %s'."
                          .formatted(time, target.lsn(), status.capture().name())
                      : "Its row changes were lost, so no clone can be adopted.";
              return new BaseCommand.Reply(
                  0, json, text + "\nIt has no copy of the rows. " + advice);
            });
  }
}
