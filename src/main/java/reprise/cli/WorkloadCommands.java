package reprise.cli;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;
import reprise.host.deploy.PostgresUrl;
import reprise.model.Failure;
import reprise.report.Speed.Latency;
import reprise.report.Words;
import reprise.vault.Vaults;
import reprise.workload.Generator;
import reprise.workload.LiveLoad;
import reprise.workload.Mix;
import reprise.workload.OrmTraffic;
import reprise.workload.ReferenceTraffic;
import reprise.workload.Traffic;
import reprise.workload.Workload;

/** The commands that run a built-in workload. */
final class WorkloadCommands {
  static final List<Class<?>> ALL = List.of(Generate.class, Load.class);

  private WorkloadCommands() {}

  static final class WorkloadOptions {
    @Option(
        names = "--workload",
        paramLabel = "W",
        required = true,
        description =
            "hot-row, hot-write or hot-table; or scan-heavy, long-transactions, session-churn,"
                + " commit-storm or big-rows. `load` also has shop, depot and orders, on"
                + " PostgreSQL.")
    String name;

    @Option(names = "--seed", paramLabel = "S", description = "Default: ${DEFAULT-VALUE}.")
    long seed = 1;

    @Option(
        names = "--sessions",
        paramLabel = "N",
        description = "Default: 6000, or 64 for shop, depot and orders.")
    @Nullable Integer sessions;

    @Option(names = "--tables", paramLabel = "N", description = "Default: 400.")
    @Nullable Integer tables;

    @Option(
        names = "--rows",
        paramLabel = "N",
        description = "In each table. Default: 25000, or 250 for big-rows.")
    @Nullable Integer rows;

    @Option(
        names = "--rate",
        paramLabel = "R",
        converter = Rate.class,
        description = "Requests a second, or max. Default: 25000.")
    double rate = Workload.RATE;

    Workload workload() {
      if (OrmTraffic.names().contains(name)) {
        throw Failure.badInput(
            name + " needs PostgreSQL: capture `reprise load --workload " + name + "` there");
      }
      Mix mix = Mix.named(name);
      return new Workload(
          mix,
          requireNonNullElse(sessions, Workload.SESSIONS),
          requireNonNullElse(tables, Workload.TABLES),
          requireNonNullElse(rows, mix.defaultRows()),
          rate,
          seed);
    }

    Traffic traffic() {
      if (!OrmTraffic.names().contains(name)) {
        return new ReferenceTraffic(workload());
      }
      if (tables != null) {
        throw Failure.badInput(name + " has its own tables, so leave out --tables");
      }
      return new OrmTraffic(
          name,
          requireNonNullElse(sessions, OrmTraffic.SESSIONS),
          requireNonNullElse(rows, Workload.ROWS),
          rate,
          seed);
    }
  }

  static final class Rate implements ITypeConverter<Double> {
    @Override
    public Double convert(String text) {
      try {
        return text.equals("max") ? Workload.MAX_RATE : Double.parseDouble(text);
      } catch (NumberFormatException _) {
        throw new TypeConversionException("'" + text + "' is neither a number nor max");
      }
    }
  }

  @Command(name = "generate", description = "Make a capture of a workload, in virtual time.")
  static final class Generate extends ClusterCommand {
    @Parameters(paramLabel = "NAME", description = "The new capture's name.")
    String name;

    @Option(names = "--requests", paramLabel = "N", required = true, description = "How many.")
    long requests;

    @Mixin WorkloadOptions options;

    @Override
    CompletableFuture<Reply> run(Context context) {
      if (requests < 0) {
        throw Failure.badInput("--requests must not be negative");
      }
      Workload workload = options.workload();
      return CaptureCommands.captures(context)
          .clearRemains(name, CaptureCommands.source(context))
          .thenCompose(
              _ ->
                  Generator.generate(
                      context.env(),
                      Vaults.connect(context.env(), context.cluster()),
                      name,
                      workload,
                      requests,
                      context.progress()))
          .thenApply(made -> new Reply(0, CaptureText.json(made), CaptureText.details(made)));
    }
  }

  @Command(name = "load", description = "Run a workload over real connections.")
  static final class Load extends BaseCommand {
    @Option(
        names = "--url",
        paramLabel = "URL",
        required = true,
        description = "A gateway or a PostgreSQL server. Repeat it for several gateways.")
    List<String> urls;

    @Option(
        names = "--replica",
        paramLabel = "URL",
        description =
            "A replica or its gateway, for the read-only work of orders. Each session then has a"
                + " second connection. Repeat it for several.")
    List<String> replicas = new ArrayList<>();

    // Makes the capture meet writes that bypass the gateways. Off, since a gateway's URL does not
    // give the server's. Set it to measure depot. See journal/application-workloads.md.
    @Option(
        names = "--direct-url",
        paramLabel = "URL",
        description = "The server itself, for a job that bypasses the gateways. Default: --url.")
    @Nullable String directUrl;

    @Option(names = "--seconds", paramLabel = "N", required = true, description = "How long.")
    int seconds;

    // Makes the tables that the load needs. Off, since they are made only once, and filling them is
    // no part of a measured load. Turn it on for an empty database. See
    // journal/generating-workloads.md.
    @Option(names = "--init", description = "First create and fill the tables.")
    boolean init;

    // Shows when the slow requests came. Off, since it writes a file that grows with the load. Set
    // it to time a fault or a capture's start. See journal/capture-cost.md.
    @Option(
        names = "--latencies",
        paramLabel = "FILE",
        description = "Write the latencies of every 200 ms there, as JSON Lines.")
    @Nullable Path latencies;

    @Mixin WorkloadOptions options;

    @Override
    Reply reply() {
      if (seconds < 0) {
        throw Failure.badInput("--seconds must not be negative");
      }
      List<PostgresUrl> servers =
          urls.stream().map(url -> PostgresUrl.parse(url, "--url")).toList();
      PostgresUrl direct =
          directUrl == null ? servers.getFirst() : PostgresUrl.parse(directUrl, "--direct-url");
      Traffic traffic = options.traffic();
      if (!replicas.isEmpty() && !traffic.usesReplicas()) {
        throw Failure.badInput("only orders sends work to replicas, so leave out --replica");
      }
      List<PostgresUrl> standbys =
          replicas.stream().map(url -> PostgresUrl.parse(url, "--replica")).toList();
      try (var progress = ProgressMeter.onStandardError();
          var log = openLatencies()) {
        var load = new LiveLoad(traffic, servers, standbys, direct, log, progress);
        if (init) {
          load.initialise();
        }
        LiveLoad.Measured measured = load.run(Duration.ofSeconds(seconds));
        if (log.checkError()) {
          throw Failure.failed("cannot write all latencies to " + latencies);
        }
        return new Reply(0, measured, text(measured));
      }
    }

    private PrintWriter openLatencies() {
      try {
        return new PrintWriter(
            latencies == null ? Writer.nullWriter() : Files.newBufferedWriter(latencies));
      } catch (IOException error) {
        throw Failure.badInput("cannot write --latencies: " + error);
      }
    }

    private static String text(LiveLoad.Measured measured) {
      return String.format(
          Locale.ROOT,
          "%,d requests in %.1f s: %,.0f a second, with %,d lost conflicts.%nLatency:         %s%n"
              + "Behind schedule: %s",
          measured.requests(),
          measured.seconds(),
          measured.requestsPerSecond(),
          measured.conflicts(),
          text(measured.latency()),
          text(measured.behindSchedule()));
    }

    private static String text(Latency latency) {
      return "p50 %s, p99 %s, p99.9 %s, at most %s"
          .formatted(
              Words.duration((double) latency.p50Micros()),
              Words.duration((double) latency.p99Micros()),
              Words.duration((double) latency.p999Micros()),
              Words.duration((double) latency.maxMicros()));
    }
  }
}
