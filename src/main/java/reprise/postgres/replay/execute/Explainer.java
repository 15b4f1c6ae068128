package reprise.postgres.replay.execute;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Call;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.Hashes;
import reprise.model.Json;
import reprise.model.Statement;
import reprise.pgwire.Fields;
import reprise.plan.format.Step;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.Pipe;
import reprise.postgres.directions.Directions;
import reprise.postgres.raw.Exchange;
import reprise.postgres.replay.compare.Answer;
import reprise.postgres.replay.execute.ExampleRequests.Example;
import reprise.postgres.sql.text.Verb;
import reprise.run.Profile;
import reprise.run.QueryPlan;
import reprise.run.StatementName;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Method;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * Asks for the plans of a gateway's {@link ExampleRequests} once their run has its verdict. Its
 * sessions log in as the run's did, and follow their {@link SessionTrail}s. No example is run, and
 * every transaction is read-only.
 */
public final class Explainer {
  public static final Method<Question, Explanations> METHOD =
      Method.of("postgres.explain", Codec.json(Question.class), Codec.json(Explanations.class));

  /** It begins no example after this time. */
  public static final Duration PATIENCE = Duration.ofSeconds(15);

  private static final Logger LOG = LoggerFactory.getLogger(Explainer.class);

  private static final long MOST_CHARACTERS = 4 << 20;

  /** The server thinks of a generic plan at a prepared statement's sixth use. */
  private static final int USES = 6;

  /** It has no operator, which a user could overload on the session's search path. */
  private static final String IF_GENERIC =
      """
      SELECT pg_catalog.concat(name, ' ', pg_catalog.cardinality(parameter_types))
      FROM (SELECT * FROM pg_catalog.pg_prepared_statements WHERE NOT from_sql
        ORDER BY pg_catalog.length(name) DESC, name DESC LIMIT 1) AS latest
      WHERE pg_catalog.textne(pg_catalog.jsonb_object_field_text(pg_catalog.to_jsonb(latest), 'generic_plans'), '0')
      """;

  public record Question(String run, boolean queryIds) {}

  public record Explanations(List<Explained> all) {}

  /** {@code queryId} is the server's name for the statement, or 0. */
  public record Explained(String statement, long queryId, Profile.Example example) {}

  private final Env env;
  private final ReplayAttempt attempt;
  private final boolean queryIds;
  private final long deadline;
  private final Set<StatementName> identified = new HashSet<>();
  private final List<Explained> explained = new ArrayList<>();
  private long characters;

  Explainer(Env env, ReplayAttempt attempt, Question question) {
    this.env = env;
    this.attempt = attempt;
    queryIds = question.queryIds;
    deadline = env.nanoTime() + PATIENCE.toNanos();
  }

  /** Gives what it has got by the first failure, and closes the attempt. */
  CompletableFuture<Explanations> explain(ExampleRequests examples) {
    List<List<Example>> sessions =
        examples.rounds().stream()
            .flatMap(
                round ->
                    round.stream()
                        .collect(Collectors.groupingBy(Explainer::sessionOf))
                        .values()
                        .stream())
            .toList();
    // A login waits for a lost server until its attempt is closed.
    Env.Timer limit = env.schedule(PATIENCE.plusSeconds(5), attempt::close);
    return Futures.forEach(sessions, 1, alike -> mayGoOn() ? inOneSession(alike) : Futures.done())
        .handle(
            (_, error) -> {
              if (error != null) {
                LOG.info("some requests were not explained: {}", Failure.describe(error));
              }
              limit.cancel();
              attempt.close();
              return new Explanations(explained);
            });
  }

  private boolean mayGoOn() {
    return env.nanoTime() - deadline < 0 && characters < MOST_CHARACTERS;
  }

  private static long sessionOf(Example example) {
    long hash = 0;
    for (Step.Work step :
        Stream.concat(Stream.of(example.session().login()), example.session().committed().stream())
            .toList()) {
      hash = Hashes.of(hash, Hashes.of(step.call().statement().text()));
      for (byte[] argument : step.call().arguments()) {
        hash = Hashes.of(hash, argument == null ? 0 : Hashes.of(argument));
      }
    }
    return hash;
  }

  private CompletableFuture<?> inOneSession(List<Example> alike) {
    Example first = alike.getFirst();
    ReplaySession session = attempt.newSession();
    return session
        .execute(first.request(), first.session().login())
        .thenCompose(
            _ -> {
              var on =
                  new Open(session, session.connection().findAny().orElseThrow(), first.request());
              on.link.keepsOwnStatements = false;
              return Futures.forEach(first.session().committed(), 1, on::repeatAlone)
                  .thenCompose(
                      _ ->
                          Futures.forEach(
                              alike, 1, it -> mayGoOn() ? on.explain(it) : Futures.done()))
                  .thenCompose(_ -> on.link.terminate());
            })
        .whenComplete((_, _) -> session.close());
  }

  /** Only what it takes to send the step's text and parameters, and its clock. */
  private static Directions plainly(Step.Work step) {
    Directions captured = Directions.decode(step.call().context());
    var plainly = new Directions(Directions.Action.RUN);
    plainly.described.keptParameters = captured.described.keptParameters;
    plainly.inputs.now = captured.inputs.now;
    if (captured.is(Directions.Flag.FOREIGN_TEXT)) {
      plainly.flags.add(Directions.Flag.FOREIGN_TEXT);
    }
    return plainly;
  }

  private static JsonNode parse(StringBuilder json) {
    try {
      return Json.MAPPER.readTree(json.toString());
    } catch (JacksonException inAnotherEncoding) {
      return Json.MAPPER.createArrayNode();
    }
  }

  private final class Open {
    private final ReplaySession session;
    private final ReplayConnection link;
    private final long position;

    Open(ReplaySession session, ReplayConnection link, long position) {
      this.session = session;
      this.link = link;
      this.position = position;
    }

    /** DISCARD allows no transaction around it. */
    CompletableFuture<?> repeatAlone(Step.Work step) {
      return attempt.shapeOf(step.call().statement()).verb == Verb.SESSION
          ? repeat(step)
          : ask("BEGIN READ ONLY").thenCompose(_ -> repeat(step)).thenCompose(_ -> ask("COMMIT"));
    }

    private CompletableFuture<?> repeat(Step.Work step) {
      var call = new Call(step.call().statement(), step.call().arguments(), plainly(step).encode());
      return session.runUnjudged(position, Step.Work.auxiliary(call, Exchange.NOTHING));
    }

    CompletableFuture<?> explain(Example example) {
      return ask("BEGIN READ ONLY")
          .thenCompose(_ -> Futures.forEach(example.session().open(), 1, this::repeat))
          .thenCompose(_ -> ask("SET LOCAL statement_timeout = '3s'"))
          .thenCompose(_ -> plan(example.work()))
          .thenCompose(plan -> plan.isEmpty() ? Futures.done() : keep(example, plan.get()))
          .thenCompose(_ -> ask("ROLLBACK"));
    }

    private CompletableFuture<Done> keep(Example example, QueryPlan plan) {
      characters += plan.toString().length();
      return (queryIds && identified.add(example.name())
              ? explainAs("VERBOSE, ", example.work()).thenApply(ExplainOutput::queryId)
              : completedFuture(0L))
          .thenApply(
              id -> {
                explained.add(
                    new Explained(
                        example.name().toString(),
                        id,
                        new Profile.Example(example.request(), example.micros(), plan)));
                return Done.DONE;
              });
    }

    private CompletableFuture<Optional<QueryPlan>> plan(Step.Work step) {
      return genericName(step)
          .thenCompose(
              found ->
                  (found.isEmpty() ? explainAs("", step) : explainGeneric(found.toString()))
                      .thenApply(output -> ExplainOutput.plan(output, !found.isEmpty())));
    }

    /**
     * What {@link #IF_GENERIC} gives once the statement has been bound often enough, or nothing.
     */
    private CompletableFuture<StringBuilder> genericName(Step.Work step) {
      Call call = step.call();
      if (!Directions.decode(call.context()).is(Directions.Flag.PREPARED)
          || call.statement().inline()
          || call.arguments().isEmpty()) {
        return completedFuture(new StringBuilder());
      }
      for (int use = 0; use < USES; use++) {
        Directions directions = plainly(step);
        directions.flags.add(Directions.Flag.PREPARED);
        if (use == 0) {
          directions.flags.add(Directions.Flag.NEWLY_PREPARED);
        }
        var answer = new Answer(Pipe.UNHEARD);
        answer.onlyBinds = true;
        new Sender(attempt, link, directions).run(call, answer);
      }
      return ask(IF_GENERIC);
    }

    /**
     * A generic plan looks at its parameters only to leave partitions out. Nulls leave all out, so
     * such a plan is made again without pruning.
     */
    private CompletableFuture<JsonNode> explainGeneric(String nameAndCount) {
      String[] parts = nameAndCount.split(" ", -1);
      String nulls = String.join(", ", Collections.nCopies(Integer.parseInt(parts[1]), "NULL"));
      link.send("SET LOCAL plan_cache_mode = force_generic_plan", List.of(), Pipe.UNHEARD);
      String explain =
          "EXPLAIN (FORMAT JSON) EXECUTE %s(%s)".formatted(Database.quote(parts[0]), nulls);
      return ask(explain)
          .thenApply(Explainer::parse)
          .thenCompose(
              output -> {
                if (output.findValues("Subplans Removed").stream()
                    .allMatch(it -> it.asInt() == 0)) {
                  return completedFuture(output);
                }
                link.send("SET LOCAL enable_partition_pruning = off", List.of(), Pipe.UNHEARD);
                link.send("DISCARD PLANS", List.of(), Pipe.UNHEARD);
                return ask(explain).thenApply(Explainer::parse);
              });
    }

    private CompletableFuture<JsonNode> explainAs(String options, Step.Work step) {
      Call call = step.call();
      Statement explain =
          call.statement()
              .withText(
                  "EXPLAIN (" + options + "FORMAT JSON) " + call.statement().text(), List.of());
      var value = new StringBuilder();
      new Sender(attempt, link, plainly(step))
          .run(new Call(explain, call.arguments(), call.context()), new Answer(into(value)));
      return link.finishOwn(Pipe.UNHEARD, false).answered.thenApply(_ -> parse(value));
    }

    /** The statement's one value. It has none after an error. */
    private CompletableFuture<StringBuilder> ask(String text) {
      var value = new StringBuilder();
      link.send(text, List.of(), into(value));
      return link.finishOwn(Pipe.UNHEARD, false).answered.thenApply(_ -> value);
    }

    private static Pipe.Listener into(StringBuilder value) {
      return frame -> {
        byte[] first = frame.type() == 'D' ? Fields.values(frame.body()).getFirst() : null;
        if (first != null) {
          value.append(new String(first, UTF_8));
        }
      };
    }
  }
}
