package reprise.cli;

import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import reprise.model.Failure;

/** Picocli's own help command clashes with the {@code --help} that every command inherits. */
@Command(name = "help", description = "Describe a command.")
final class HelpCommand extends BaseCommand {
  @Parameters(paramLabel = "COMMAND", description = "Such as replay, or capture start.")
  private List<String> names = List.of();

  @Override
  Reply reply() {
    CommandLine command = Main.commands();
    for (String name : names) {
      command = command.getSubcommands().get(name);
      if (command == null) {
        throw Failure.badInput("no command is named " + name + ": `reprise help` lists them");
      }
    }
    return new Reply(0, command.getUsageMessage(), command.getUsageMessage());
  }
}
