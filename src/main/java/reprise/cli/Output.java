package reprise.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedWriter;
import java.io.Console;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;
import reprise.cli.BaseCommand.Reply;
import reprise.model.Failure;
import reprise.model.Json;
import reprise.model.Sensitive;

/** Standard output, and the form that results and errors take. */
final class Output {
  static final PrintWriter OUT =
      new PrintWriter(
          SafeText.to(new BufferedWriter(new OutputStreamWriter(new Stdout(), UTF_8), 1 << 16)));

  /** What a shell reports for a program whose reader has left, as after {@code | head}. */
  private static final int BROKEN_PIPE = 141;

  /** An error's JSON form. */
  record Problem(String error, Failure.Kind kind, int exitCode) {}

  private Output() {}

  /** Java tells only whether input and output both are. */
  static boolean isTerminal() {
    return Stream.ofNullable(System.console()).anyMatch(Console::isTerminal);
  }

  /** Returns the reply's exit code. */
  static int print(Reply reply, boolean json) {
    if (reply.json() instanceof Problem) {
      System.err.println(reply.text());
    } else if (!json && !reply.text().isEmpty()) {
      OUT.println(reply.text().stripTrailing());
    }
    if (json && !reply.equals(Reply.STREAMED)) {
      OUT.println(Json.MAPPER.writeValueAsString(reply.json()));
    }
    OUT.flush();
    return reply.exitCode();
  }

  static Reply replyTo(Throwable error) {
    Failure failure = asFailure(error);
    String message = Sensitive.hidden(Failure.describe(failure));
    int exitCode = failure.kind.exitCode;
    return new Reply(exitCode, new Problem(message, failure.kind, exitCode), "reprise: " + message);
  }

  private static Failure asFailure(Throwable error) {
    return switch (error) {
      case Failure failure -> failure;
      case OutOfMemoryError full ->
          Failure.failed(
              "out of memory ("
                  + full.getMessage()
                  + "): REPRISE_JAVA_OPTIONS=-XmxSIZE raises the limit");
      case NoSuchFileException missing ->
          Failure.badInput(missing.getFile() + ": no such file or folder");
      case AccessDeniedException denied ->
          Failure.badInput(denied.getFile() + ": permission denied");
      case IOException other -> Failure.failed(String.valueOf(other.getMessage()));
      default -> error.getCause() == null ? internal(error) : asFailure(error.getCause());
    };
  }

  private static Failure internal(Throwable error) {
    LoggerFactory.getLogger(Output.class).debug("internal error", error);
    return Failure.failed("internal error: " + error + " (REPRISE_LOG=debug shows where)");
  }

  /** Ends the process when output is lost, which a {@link PrintWriter} would hide. */
  private static final class Stdout extends FilterOutputStream {
    Stdout() {
      super(new FileOutputStream(FileDescriptor.out));
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      try {
        out.write(bytes, offset, length);
      } catch (IOException error) {
        if ("Broken pipe".equals(error.getMessage())) {
          Interrupts.exit(BROKEN_PIPE);
        }
        System.err.println("reprise: cannot write the output: " + error.getMessage());
        Interrupts.exit(Failure.Kind.FAILED.exitCode);
      }
    }
  }
}
