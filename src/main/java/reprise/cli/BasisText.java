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

  /** Leaves the advice on clones out. */
  static CompletableFuture<ObjectNode> json(CaptureSource source, CaptureStatus status) {
    ObjectNode json = CaptureText.json(status);
    return basisOf(source, status)
        .thenAccept(basis -> basis.ifPresent(it -> addRowChanges(json, it, status)))
        .thenApply(_ -> json);
  }

  /** A capture whose base is damaged is shown without. */
  private static CompletableFuture<Optional<Basis>> basisOf(
      CaptureSource source, CaptureStatus status) {
    return source.basisOf(status.capture()).exceptionally(_ -> Optional.empty());
  }

  private static void addRowChanges(ObjectNode json, Basis basis, CaptureStatus status) {
    String lost =
        status.rowChangesLost() != null ? status.rowChangesLost() : basis.rowChangesLost();
    json.put("row_changes", basis.rowChanges() && lost == null).put("row_changes_lost", lost);
  }

  static CompletableFuture<BaseCommand.Reply> add(
      CaptureSource source, CaptureStatus status, String text) {
    ObjectNode json = CaptureText.json(status);
    return basisOf(source, status)
        .thenApply(
            basis -> {
              basis.ifPresent(it -> addRowChanges(json, it, status));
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
