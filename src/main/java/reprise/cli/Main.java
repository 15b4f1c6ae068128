package reprise.cli;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;
import reprise.host.Names;
import reprise.model.Failure;
import reprise.runtime.Build;

/** The {@code reprise} command: the options that all its subcommands share, and its errors. */
@Command(
    name = "reprise",
    description = "Records a production database's requests, and replays them on a test database.",
    synopsisSubcommandLabel = "COMMAND",
    footer = {
      "",
      "Exit codes: 0 success or consistent, 1 regressions, 2 bad usage or input,",
      "3 refused, 4 inconclusive or failed."
    })
public final class Main {
  @Option(
      names = "--cluster",
      paramLabel = "DIR",
      scope = ScopeType.INHERIT,
      description = "The folder of cluster.toml. Default: REPRISE_CLUSTER, or else .reprise.")
  Path cluster = Path.of(environment("REPRISE_CLUSTER", ".reprise"));

  // Gives programs a stable form to read. Off, since text is easier for people. Turn it on in
  // scripts. See journal/switches.md.
  @Option(names = "--json", scope = ScopeType.INHERIT, description = "Print one JSON value.")
  boolean json;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  @Option(
      names = {"-V", "--version"},
      versionHelp = true,
      description = "Show the version.")
  boolean version;

  public static void main(String[] arguments) {
    prepareProcess();
    Interrupts.exit(run(arguments));
  }

  static void prepareProcess() {
    SafeText.guardStandardError();
    Logging.forCommand();
    Names.neverCache();
  }

  /** Returns the exit code. An error that it throws ends the process. */
  static int run(String[] arguments) {
    // Left to itself the JVM would exit with 1, which means that regressions were found.
    Thread.currentThread()
        .setUncaughtExceptionHandler(
            (_, error) ->
                Interrupts.exit(Output.print(Output.replyTo(error), wantsJson(arguments))));
    return execute(arguments);
  }

  /** Returns the exit code. */
  static int execute(String[] arguments) {
    CommandLine commands = commands(arguments);
    commands.setParameterExceptionHandler(Main::misused);
    commands.setExecutionExceptionHandler(
        (error, _, _) -> Output.print(Output.replyTo(error), commands.<Main>getCommand().json));
    return commands.execute(Stream.of(arguments).map(Main::unhide).toArray(String[]::new));
  }

  static CommandLine commands(String... arguments) {
    var commands = new CommandLine(new Main());
    subcommandsFor(arguments).forEach(commands::addSubcommand);
    String version = Main.class.getPackage().getImplementationVersion();
    commands
        .getCommandSpec()
        .versionProvider(
            () ->
                new String[] {
                  "reprise %s (build %08x)"
                      .formatted(Objects.requireNonNullElse(version, "unpackaged"), Build.ID)
                });
    return commands.setCaseInsensitiveEnumValuesAllowed(true).setExpandAtFiles(false);
  }

  /** Picocli is slow to read a subcommand's options, so one that is named first stands alone. */
  private static List<Class<?>> subcommandsFor(String[] arguments) {
    var all = new ArrayList<Class<?>>();
    Stream.<List<Class<?>>>of(
            List.of(DemoCommand.class, UpCommand.class, StatusCommand.class, DownCommand.class),
            SetupCommands.ALL,
            CaptureCommands.ALL,
            WorkloadCommands.ALL,
            PlanCommands.ALL,
            ReplayCommands.ALL,
            ReportCommands.ALL,
            List.of(NodeCommand.class, DrainCommand.class, CertsCommand.class))
        .forEach(all::addAll);
    for (Class<?> command : all) {
      if (arguments.length > 0 && arguments[0].equals(nameOf(command))) {
        return List.of(command);
      }
    }
    all.addAll(List.of(CompletionCommand.class, HelpCommand.class));
    return all;
  }

  private static String nameOf(Class<?> command) {
    return Objects.requireNonNull(command.getAnnotation(Command.class)).name();
  }

  static String environment(String name, String ifUnset) {
    String value = System.getenv(name);
    return value == null || value.isEmpty() ? ifUnset : value;
  }

  /** The launcher moves an argument that has a password to the environment. */
  private static String unhide(String argument) {
    return argument.matches("REPRISE_ARGUMENT_\\d+_PASSWORD")
        ? environment(argument, argument)
        : argument;
  }

  private static int misused(ParameterException error, String[] arguments) {
    String message = withoutPasswords(String.valueOf(error.getMessage()));
    var failure =
        Failure.badInput(
            message
                .replaceFirst("^Error: ", "")
                .replaceFirst("is not (an int|a long)$", "is not a whole number, or is too large")
                .replaceFirst("is not a double$", "is not a plain number"));
    int exitCode = Output.print(Output.replyTo(failure), wantsJson(arguments));
    CommandLine command = error.getCommandLine();
    if (!command.getSubcommands().isEmpty() && !(error instanceof UnmatchedArgumentException)) {
      command.usage(SafeText.RAW_ERROR);
    } else if (!UnmatchedArgumentException.printSuggestions(error, System.err)) {
      System.err.println("See `" + command.getCommandSpec().qualifiedName() + " --help`.");
    }
    return exitCode;
  }

  private static boolean wantsJson(String[] arguments) {
    return List.of(arguments).contains("--json");
  }

  /** A complaint may quote a URL that was put in the wrong place. */
  private static String withoutPasswords(String message) {
    return message.replaceAll("(://[^:/@\\s]*):\\S*@", "$1@").replaceAll("password=[^&'\\s]*", "");
  }
}
