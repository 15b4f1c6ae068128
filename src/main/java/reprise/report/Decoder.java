package reprise.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.capture.Manifest;
import reprise.model.ByteReader;
import reprise.model.Call;
import reprise.model.Outcome;
import reprise.model.Statement;
import reprise.pgtypes.Display;
import reprise.pgwire.Fields;
import reprise.plan.read.Trace;
import reprise.run.RunInfo;
import reprise.run.StatementName;
import reprise.sqltext.Template;

/**
 * Turns what was captured into text. All of it passes through here on its way to a report.
 *
 * @param values false to leave out parameters, literals, comments, rows and error messages
 * @param repeatable the run, if a stretch of it can be replayed by itself
 * @param start the capture's
 */
record Decoder(
    boolean values,
    boolean onStore,
    @Nullable RunInfo repeatable,
    @Nullable Instant start,
    Clients clients) {
  Decoder(boolean values) {
    this(values, false, null, null, Clients.NONE);
  }

  static Decoder of(
      boolean values,
      RunInfo run,
      Manifest capture,
      boolean hasCuts,
      Client.@Nullable Reader reader) {
    boolean onStore = capture.opening().backend().equals("store");
    return new Decoder(
        values,
        onStore,
        onStore || hasCuts ? run : null,
        Instant.EPOCH.plus(capture.opening().wallMicros(), ChronoUnit.MICROS),
        new Clients(onStore ? null : reader));
  }

  Mismatch mismatch(Trace trace, @Nullable Outcome actual, @Nullable Long cause) {
    Call call = trace.request().call();
    Statement statement = call.statement();
    Client client = clients.of(trace.request().session());
    return shown(
        new Mismatch(
            trace.id(),
            trace.request().session(),
            client.user(),
            client.application(),
            start == null ? null : start.plus(trace.request().startMicros(), ChronoUnit.MICROS),
            StatementName.of(statement.label()).toString(),
            Template.splice(statement, call.arguments()),
            statement.label(),
            statement.inline()
                ? List.of()
                : texts(call.arguments(), statement.parameterFormats(), statement.parameterTypes()),
            trace.request().check(),
            result(statement, trace.request().outcome()),
            actual == null ? null : result(statement, actual),
            trace.path().stream().map(Trace.Hop::id).toList(),
            trace.fromBase(),
            cause,
            repeatable != null && cause != null && cause == trace.id()
                ? Rerun.command(repeatable, trace)
                : null,
            trace.path()));
  }

  /** As much of a mismatch as may be shown. */
  Mismatch shown(Mismatch whole) {
    if (values) {
      return whole;
    }
    String shape = sql(whole.shape());
    return new Mismatch(
        whole.request(),
        whole.session(),
        whole.user(),
        null, // A client may put any value into its name.
        whole.time(),
        whole.name(),
        shape,
        shape,
        List.of(),
        whole.check(),
        whole.expected().withoutValues(),
        whole.actual() == null ? null : whole.actual().withoutValues(),
        whole.path(),
        whole.fromBase(),
        whole.cause(),
        whole.command(),
        whole.hops().stream()
            .map(hop -> new Trace.Hop(hop.id(), hop.session(), sql(hop.statement())))
            .toList());
  }

  /** A shape, no longer than a report keeps it. */
  String label(String text) {
    return Words.cut(sql(text), Words.KEPT_LENGTH);
  }

  /** Even a shape can hold values: a prepared statement's constants, or a comment. */
  private String sql(String text) {
    return values ? text : BareSql.of(text);
  }

  private static Result result(Statement statement, Outcome outcome) {
    if (outcome.failed() && !outcome.isMended()) {
      return new Result(outcome.sqlState(), new String(outcome.sample(), UTF_8), 0, List.of());
    }
    var rows = new ArrayList<List<@Nullable String>>();
    var in = new ByteReader(outcome.sample());
    // A run keeps only so many samples.
    String mended = !outcome.isMended() ? null : in.hasMore() ? in.string() : "";
    while (in.hasMore()) {
      rows.add(texts(Fields.values(in), statement.resultFormats(), statement.columnTypes()));
    }
    return new Result(null, null, outcome.rowCount(), rows, mended);
  }

  private static List<@Nullable String> texts(
      List<byte @Nullable []> values, List<Integer> formats, List<Integer> types) {
    var texts = new ArrayList<@Nullable String>(values.size());
    for (int i = 0; i < values.size(); i++) {
      byte[] value = values.get(i);
      // The test database may return more columns than production did.
      boolean binary =
          (formats.size() == 1 || i < formats.size()) && Statement.isBinary(formats, i);
      if (value == null) {
        texts.add(null);
      } else if (binary) {
        texts.add(Display.binary(i < types.size() ? types.get(i) : 0, value));
      } else {
        texts.add(new String(value, UTF_8));
      }
    }
    return texts;
  }
}
