package reprise.cli;

import static java.util.stream.Collectors.joining;

import java.time.Duration;
import java.util.List;
import org.slf4j.LoggerFactory;
import reprise.cli.StatusCommand.Line;
import reprise.host.deploy.Deployment;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Progress;

/** Commands wait patiently for nodes. This names the missing ones, once, when a command stalls. */
final class StallWatch implements Progress {
  private static final Duration PATIENCE = Duration.ofSeconds(4);
  private static final int NAMED = 8;

  private record Position(String phase, long done) {}

  private final Progress meter;
  private volatile Position position = new Position("", 0);

  StallWatch(Env env, Deployment deployment, Progress meter) {
    this.meter = meter;
    watch(env, deployment);
  }

  @Override
  public void update(String phase, long done, long total, String detail) {
    position = new Position(phase, done);
    meter.update(phase, done, total, detail);
  }

  private void watch(Env env, Deployment deployment) {
    Position before = position;
    env.schedule(
        PATIENCE,
        () -> {
          if (position.equals(before)) {
            Futures.detach(env, StatusCommand.survey(env, deployment).thenAccept(StallWatch::warn));
          } else {
            watch(env, deployment);
          }
        });
  }

  private static void warn(List<Line> nodes) {
    List<Line> missing =
        nodes.stream().filter(node -> node.state() != StatusCommand.State.RUNNING).toList();
    if (!missing.isEmpty()) {
      LoggerFactory.getLogger(StallWatch.class)
          .warn(
              "no answer from {}{}; `reprise up` starts stopped nodes",
              missing.stream().limit(NAMED).map(Line::name).collect(joining(", ")),
              missing.size() > NAMED ? " and " + (missing.size() - NAMED) + " more" : "");
    }
  }
}
