package reprise.postgres.gateway.proxy;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.model.Json;
import reprise.postgres.gateway.probe.Probes;
import reprise.postgres.gateway.record.KnownState;
import reprise.postgres.gateway.record.Recording;
import reprise.postgres.gateway.record.Transcript;
import reprise.postgres.gateway.statement.ParsedStatement;
import reprise.postgres.gateway.statement.StateChanges;
import reprise.postgres.gateway.statement.StatementShapes;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.GatewayControl;
import reprise.postgres.raw.SessionState;
import reprise.postgres.sql.text.Sql;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/**
 * Asks one worker's sessions for their state ahead of a start. It asks one at a time and rests
 * twice as long as each answer took, so it keeps a third of a server process busy at most.
 *
 * <p>A session that has been asked joins a rehearsal: a recording that keeps nothing. So the code
 * that records is compiled before all sessions need it at once. That code is slow until then, so
 * the first of many sessions are asked far apart.
 */
final class SessionStatePoller {
  private static final Duration LEAST_REST = Duration.ofMillis(1);
  private static final Duration REHEARSAL_LINGERS = Duration.ofSeconds(2);

  final GatewayControl.Survey survey;
  final StateChanges changes;
  private final Env env;
  private final ArrayDeque<ProxySession> due;
  private @Nullable Recording rehearsal;
  private int asked;

  SessionStatePoller(
      Env env,
      GatewayControl.Survey survey,
      Recording rehearsal,
      Collection<ProxySession> sessions) {
    this.env = env;
    this.survey = survey;
    this.rehearsal = rehearsal;
    changes = new StateChanges(survey.hazards().stateful());
    due = new ArrayDeque<>(sessions);
  }

  /** Loads the libraries that a first probe needs, which would hold up a loop. Call it off them. */
  static Done warmUp(GatewayControl.Survey survey) {
    Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(KnownState.AT_LOGIN), Probes.Held.class);
    SessionState.CODEC.encode(
        new SessionState("", Map.of("", ""), Map.of("", ""), List.of(""), false));
    var shapes = new StatementShapes(survey);
    for (String sql : List.of("SELECT v FROM t WHERE k = 1 ORDER BY v", "UPDATE t SET v = 1")) {
      var prepared = new ParsedStatement(new Sql(sql, false), List.of(), false);
      var transcript = new Transcript(prepared, shapes.of(sql));
      transcript.complete(new Exchange(Exchange.Type.STATEMENT, 0), transcript.success(0), false);
    }
    return Done.DONE;
  }

  int left() {
    return due.size();
  }

  @Nullable Recording rehearsal() {
    return rehearsal;
  }

  void proceed() {
    if (due.isEmpty()) {
      env.schedule(REHEARSAL_LINGERS, this::stop);
      return;
    }
    long began = env.nanoTime();
    Futures.detach(
        env,
        due.element()
            .survey()
            .thenCompose(_ -> Futures.sleep(env, restAfter(env.nanoTime() - began)))
            .thenRun(
                () -> {
                  due.poll();
                  proceed();
                }));
  }

  /** Statements are still watched for changes of state. */
  void stop() {
    due.clear();
    rehearsal = null;
  }

  private Duration restAfter(long tookNanos) {
    long slowStart = LEAST_REST.toNanos() * (1 + due.size() / ++asked);
    return Duration.ofNanos(Math.max(2 * tookNanos, slowStart));
  }
}
