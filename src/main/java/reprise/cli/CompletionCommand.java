package reprise.cli;

import picocli.AutoComplete;
import picocli.CommandLine.Command;

@Command(
    name = "completion",
    description = {
      "Print a completion script for bash and zsh.",
      "To use it: source <(reprise completion)"
    })
final class CompletionCommand extends BaseCommand {
  @Override
  Reply reply() {
    String script = AutoComplete.bash("reprise", Main.commands());
    return new Reply(0, script, script);
  }
}
