package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import reprise.harness.Ran;
import reprise.model.Failure;
import reprise.postgres.Script.Section;
import tools.jackson.databind.JsonNode;

/** A script's capture, and its replays. */
final class ScriptRun {
  /** The script's own SQL failed, or a command refused, so there is no verdict to judge. */
  static final class SetUpFailure extends AssertionError {
    SetUpFailure(String message, Throwable cause) {
      super(message, cause);
    }
  }

  private static final String SHORT_SEGMENT = "0.05";
  private static final Pattern WITHDRAWN = Pattern.compile("ordered (anew|again), as");

  private final ScriptRig servers;
  private final Rig rig;
  private final Script script;

  /** The errors that clients got, by SQLSTATE. */
  private final Map<String, String> errors = new ConcurrentSkipListMap<>();

  private final String capture;
  private Ran unchanged;

  ScriptRun(ScriptRig servers, Script script) {
    this.servers = servers;
    this.rig = servers.rig;
    this.script = script;
    capture = rig.newName();
  }

  /** Captures, and expects of each replay what the script says. */
  void check() throws Exception {
    setUp(() -> servers.prepare(script));
    boolean inSegments = servers.options.contains(Script.Option.SEGMENTS);
    String segment = inSegments ? SHORT_SEGMENT : Rig.SEGMENT;
    expectUnlessRefused(
        servers.isClone()
            ? rig.startCapture(capture, segment, "--no-copy")
            : rig.startCapture(capture, segment));
    Ran stop;
    try {
      if (servers.isClone()) {
        ScriptClone.take(rig);
      }
      setUp(this::runClients);
    } finally {
      stop = rig.cluster.run("capture", "stop", capture);
    }
    expectUnlessRefused(stop);
    List<String> withdrawn = stop.err().lines().filter(WITHDRAWN.asPredicate()).toList();
    withdrawn.forEach(why -> System.out.println(script.name() + ": " + why));
    if (inSegments) {
      assertThat(withdrawn).as(script.name()).hasSameSizeAs(script.lines("withdrawn"));
      assertThat(withdrawn)
          .zipSatisfy(script.lines("withdrawn"), (why, said) -> assertThat(why).contains(said));
    }
    if (servers.isClone()) {
      expectUnlessRefused(rig.cluster.run("adopt", capture));
    }
    for (Script replay : script.replays()) {
      expect(replay, replay(replay));
    }
  }

  private void runClients() throws Exception {
    for (Section section : script.all("clients")) {
      rig.clients(
          Integer.parseInt(section.words().getFirst()),
          (_, number) -> {
            try (var client = new ScriptClient(servers, capture, section, number, errors)) {
              client.run();
            }
          });
    }
    assertThat(errors.keySet()).as("" + errors).isSubsetOf(script.allowedErrors());
  }

  private static void expectUnlessRefused(Ran command) {
    if (command.exitCode() == Failure.Kind.REFUSED.exitCode) {
      throw new SetUpFailure(command.toString(), null);
    }
    command.expect(0);
  }

  private static void setUp(Rig.Work step) {
    try {
      step.run();
    } catch (Exception | AssertionError failure) {
      throw new SetUpFailure(failure.getMessage(), failure);
    }
  }

  private Ran replay(Script part) {
    var flags = new ArrayList<>(part.has("accept") ? acceptAll() : List.of());
    if (part.has("test-server")) {
      setUp(() -> servers.changeTestServer(part.text("test-server")));
    }
    if (part.has("test")) {
      expectUnlessRefused(rig.cluster.run("restore", capture));
      setUp(() -> rig.cluster.psql(Rig.TEST_GATEWAY, servers.asOwner(part.text("test"))).expect(0));
      flags.add("--no-restore");
    }
    Ran replay =
        part.has("lose")
            ? replayWithLoss(flags)
            : rig.replay(capture, flags.toArray(String[]::new));
    if (unchanged == null && !part.has("test") && !part.has("test-server")) {
      unchanged = replay;
    }
    return replay;
  }

  private Ran replayWithLoss(List<String> flags) {
    long half = (rig.cluster.json("capture", "show", capture).get("requests").asLong() + 1) / 2;
    flags.addAll(List.of("--until", String.valueOf(half)));
    Ran first = rig.replay(capture, flags.toArray(String[]::new));
    if (!first.json().hasNonNull("run")
        || first.json().get("final_state").asString().matches("equal|different")) {
      return first;
    }
    ScriptRig.execute(
        rig.test,
        "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity"
            + " WHERE datname ~ '^reprise' AND backend_type = 'client backend'");
    return rig.replay(capture, "--resume");
  }

  private List<String> acceptAll() {
    if (unchanged == null) {
      unchanged = rig.replay(capture);
      expectQuiet(script.name() + ", unchanged", unchanged);
    }
    JsonNode list = unchanged.json().path("undecidable_list");
    return list.isString() ? List.of("--accept", list.asString()) : List.of();
  }

  private void expectQuiet(String name, Ran replay) {
    expectVerdict(name, replay, "consistent|inconclusive");
    JsonNode result = replay.json();
    assertThat(result.get("mismatches").asLong()).as(account(name, replay)).isZero();
    assertThat(result.get("final_state").asString())
        .as(account(name, replay))
        .isIn("equal", "different");
  }

  private void expectVerdict(String name, Ran replay, String verdicts) {
    assertThat(replay.out()).as(name + replay.err()).contains("verdict");
    assertThat(replay.json().get("verdict").asString()).as(account(name, replay)).matches(verdicts);
  }

  private Supplier<String> account(String name, Ran replay) {
    return () ->
        name + replay.out() + (replay.json().hasNonNull("run") ? rig.mismatches(replay) : "");
  }

  private void expect(Script part, Ran replay) {
    String name = part.name();
    if (part.verdicts().equals("quiet")) {
      expectQuiet(name, replay);
      assertThat(part.words("counts"))
          .as(name + " needs a bound")
          .anyMatch(it -> it.startsWith("undecidable"));
      if (part.words("counts").stream().noneMatch(it -> it.startsWith("final_state"))) {
        expectCount(name, replay, "final_state=\"equal\"");
      }
    } else {
      expectVerdict(name, replay, part.verdicts());
    }
    JsonNode result = replay.json();
    for (String reason : part.lines("says")) {
      assertThat(result.get("reason").asString()).as(name).contains(reason);
    }
    if (part.has("shows")) {
      String report = rig.cluster.json("report", result.get("run").asString()).toString();
      assertThat(report).as(name).contains(part.lines("shows"));
    }
    part.words("counts").forEach(count -> expectCount(name, replay, count));
  }

  private static void expectCount(String name, Ran replay, String count) {
    String[] sides = count.split("<?=", 2);
    String actual = String.valueOf(replay.json().get(sides[0]));
    String account = name + ": " + sides[0] + replay.out();
    if (count.startsWith(sides[0] + "<=")) {
      assertThat(Long.parseLong(actual)).as(account).isLessThanOrEqualTo(Long.parseLong(sides[1]));
    } else {
      assertThat(actual).as(account).matches(sides[1]);
    }
  }
}
