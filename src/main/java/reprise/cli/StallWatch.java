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

/**
 * Commands wait patiently. This says for what, soon after a command stalls and then each minute.
 */
final class StallWatch implements Progress {
  private static final Duration TICK = Duration.ofSeconds(4);
  private static final int TICKS_TO_REPEAT = 15;
  private static final int NAMED = 8;

  private record Position(String phase, long done) {}

  private final Env env;
  private final Deployment deployment;
  private final Progress meter;
  private volatile Position position = new Position("starting", 0);
  private volatile String detail = "";

  StallWatch(Env env, Deployment deployment, Progress meter) {
    this.env = env;
    this.deployment = deployment;
    this.meter = meter;
    watch(0);
  }

  @Override
  public void update(String phase, long done, long total, String detail) {
    position = new Position(phase, done);
    this.detail = detail;
    meter.update(phase, done, total, detail);
  }

  private void watch(int ticksBefore) {
    Position before = position;
    env.schedule(
        TICK,
        () -> {
          int ticks = position.equals(before) ? ticksBefore + 1 : 0;
          if (ticks == 1 || (ticks > 0 && ticks % TICKS_TO_REPEAT == 0)) {
            Futures.detach(
                env, StatusCommand.survey(env, deployment).thenAccept(nodes -> warn(nodes, ticks)));
          }
          watch(ticks);
        });
  }

  private void warn(List<Line> nodes, int ticks) {
    List<Line> missing =
        nodes.stream().filter(node -> node.state() != StatusCommand.State.RUNNING).toList();
    var log = LoggerFactory.getLogger(StallWatch.class);
    if (!missing.isEmpty()) {
      log.warn(
          "no answer from {}{}; `reprise up` starts stopped nodes",
          missing.stream().limit(NAMED).map(Line::name).collect(joining(", ")),
          missing.size() > NAMED ? " and " + (missing.size() - NAMED) + " more" : "");
    } else if (ticks > 1) {
      log.warn(
          "still at \"{}\" after {} s{}; every node answers, and `reprise status` shows what each"
              + " is doing",
          position.phase,
          ticks * TICK.toSeconds(),
          detail.isEmpty() ? "" : " (" + detail + ")");
    }
  }
}
