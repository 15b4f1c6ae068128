package reprise.postgres.replay.coordinate;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.capture.Manifest;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.replay.database.AsRestored;
import reprise.postgres.replay.database.ProductionServer;
import reprise.postgres.replay.database.Restored;
import reprise.postgres.state.advance.Adoption;
import reprise.postgres.state.advance.BaseState;
import reprise.postgres.state.advance.Bases;
import reprise.postgres.state.advance.Templates;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.StoredCapture;
import reprise.runtime.Cluster;
import reprise.runtime.Node;
import reprise.runtime.Progress;

/** A test server's physical clones of production, for captures that have no copy of the rows. */
public record Clones(TestServer test, OffLoop loop, Cluster cluster) {
  /**
   * @param database the clone's name by now
   * @param firstRequest where its replays begin
   * @param finished false while the capture records: another adoption must follow its stop
   */
  public record Adopted(
      String capture, String database, long commitsApplied, long firstRequest, boolean finished) {}

  /**
   * @param database the clone's name, or null for production's
   * @param inPlace whether it becomes the test database itself, rather than a template
   */
  public CompletableFuture<Adopted> adopt(
      Manifest capture,
      @Nullable String database,
      boolean inPlace,
      Set<String> trusted,
      Progress progress) {
    return test.onServer(
        server -> {
          ProductionServer.requireOther(
              server,
              ServerUrl.find(cluster, Node.Side.PRODUCTION).orElse(null),
              capture.opening().database());
          Consumer<String> stages =
              stage -> loop.env().execute(() -> progress.update(stage, 0, 0, ""));
          if (capture.state() == Manifest.State.RECORDING) {
            return prepare(server, test.startOf(capture), database, trusted, stages);
          }
          StoredCapture stored = test.stored(capture);
          new UndoubtedLanguages(stored.start.format(), trusted).requireTrustIn(stored);
          var templates = new Templates(cluster);
          var adoption = Adoption.begin(server, stored, database, stages);
          String name = Objects.requireNonNullElse(database, adoption.usualName());
          BaseState state = adoption.run(stored, templates, name, trusted, !inPlace);
          if (inPlace) {
            name = useUp(server, templates, stored.start, state);
          }
          return new Adopted(capture.name(), name, state.commits(), state.position(), true);
        });
  }

  private Adopted prepare(
      Database server,
      CaptureStart capture,
      @Nullable String database,
      Set<String> trusted,
      Consumer<String> stages) {
    new UndoubtedLanguages(capture.format(), trusted).requireTrustIn(Stream.of(capture.moment()));
    var adoption =
        Adoption.beginWhileRecording(
            server, capture, ServerUrl.of(cluster, Node.Side.PRODUCTION), database, stages);
    String name = Objects.requireNonNullElse(database, adoption.usualName());
    BaseState state = adoption.prepare(name, trusted);
    return new Adopted(capture.name(), name, state.commits(), state.position(), false);
  }

  private String useUp(
      Database server, Templates templates, CaptureStart capture, BaseState state) {
    var restored = new Restored(cluster);
    String name = restored.newName(server, capture.name());

    List<String> leftOut = new Bases(server, templates, capture, capture.base()).useUp(name, state);
    try (var database = new Database(server.url().withDatabase(name))) {
      AsRestored.keep(database, leftOut);
    }
    restored.markComplete(server, name, capture.name());
    return name;
  }
}
