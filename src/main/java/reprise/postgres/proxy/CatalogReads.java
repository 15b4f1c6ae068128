package reprise.postgres.proxy;

import java.util.List;
import java.util.function.Consumer;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
import reprise.postgres.server.Pipe;

/**
 * Probes that read a catalog. A client's block would keep their locks for as long as it stays open,
 * so there they run in a savepoint that is rolled back.
 */
final class CatalogReads {
  private static final String STATEMENT = "reprise_savepoint";

  private CatalogReads() {}

  static void send(Tap tap, Consumer<Frame> failed, Runnable probe) {
    boolean inBlock = tap.diary.inBlock;
    if (inBlock) {
      run(tap.pipe, "SAVEPOINT", failed);
    }
    probe.run();
    if (inBlock) {
      run(tap.pipe, "ROLLBACK TO", failed);
      run(tap.pipe, "RELEASE", failed);
    }
  }

  /** It leaves the client's unnamed statement and portal alone. */
  private static void run(Pipe pipe, String command, Consumer<Frame> failed) {
    Pipe.Listener listener =
        Pipe.muted(
            reply -> {
              if (reply.type() == 'E') {
                failed.accept(reply);
              }
            });
    pipe.send(new Frontend.Close(false, STATEMENT), listener);
    pipe.send(new Frontend.Parse(STATEMENT, command + " reprise_check", List.of()), listener);
    pipe.send(
        new Frontend.Bind(Probes.PORTAL, STATEMENT, List.of(), List.of(), List.of()), listener);
    pipe.send(new Frontend.Execute(Probes.PORTAL, 0), listener);
    pipe.send(new Frontend.Close(true, Probes.PORTAL), listener);
  }
}
