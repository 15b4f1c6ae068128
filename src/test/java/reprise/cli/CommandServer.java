package reprise.cli;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Map;
import reprise.model.Json;

/**
 * Runs the cases' commands one after another, each with its caller's outputs and variables. Each
 * line of input is a {@link Request}. Its answer is a line with the exit code, and with whatever
 * the command has left behind. {@code tools/testing/warm.py} starts it.
 */
public final class CommandServer {
  record Request(long pid, List<String> arguments, Map<String, String> environment) {}

  private static final long PIDFD_OPEN = 434;
  private static final long PIDFD_GETFD = 438;
  private static final MethodHandle SYSCALL = libc("syscall", 4, Linker.Option.firstVariadicArg(1));
  private static final MethodHandle DUP2 = libc("dup2", 2);
  private static final MethodHandle CLOSE = libc("close", 1);

  private CommandServer() {}

  public static void main(String[] launchersJar) throws Throwable {
    haltOnErrors();
    var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    System.setIn(InputStream.nullInputStream());
    Main.prepareProcess();
    var statics = new StaticCollections();
    long self = ProcessHandle.current().pid();
    long[] ownOutputs = {copyOf(self, 1), copyOf(self, 2)};
    var leftovers = new Leftovers();
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      Request request = Json.MAPPER.readValue(line, Request.class);
      setEnvironment(request.environment);
      for (int output = 1; output <= 2; output++) {
        long copy = copyOf(request.pid, output);
        call(DUP2, copy, output);
        call(CLOSE, copy);
      }
      int exitCode = Main.run(request.arguments.toArray(String[]::new));
      haltOnErrors();
      Output.OUT.flush();
      System.err.flush();
      for (int output = 1; output <= 2; output++) {
        call(DUP2, ownOutputs[output - 1], output);
      }
      System.out.println(exitCode + " " + leftovers.lasting());
      statics.empty();
    }
    Interrupts.exit(0);
  }

  /** The JVM would exit with 1, which a case could take for a verdict. */
  private static void haltOnErrors() {
    Thread.currentThread()
        .setUncaughtExceptionHandler(
            (_, error) -> {
              error.printStackTrace();
              Runtime.getRuntime().halt(125);
            });
  }

  /** The copy shares its position with the original, as one that a child inherits does. */
  private static long copyOf(long pid, int descriptor) throws Throwable {
    long process = call(SYSCALL, PIDFD_OPEN, pid, 0, 0);
    long copy = call(SYSCALL, PIDFD_GETFD, process, descriptor, 0);
    call(CLOSE, process);
    return copy;
  }

  /** Programs that a command starts copy the same map. */
  @SuppressWarnings("unchecked")
  private static void setEnvironment(Map<String, String> wanted) throws Exception {
    Field inner = System.getenv().getClass().getDeclaredField("m");
    inner.setAccessible(true);
    var environment = (Map<String, String>) inner.get(System.getenv());
    environment.clear();
    environment.putAll(wanted);
  }

  private static MethodHandle libc(String name, int arguments, Linker.Option... options) {
    var type = FunctionDescriptor.of(JAVA_LONG);
    for (int i = 0; i < arguments; i++) {
      type = type.appendArgumentLayouts(JAVA_LONG);
    }
    Linker linker = Linker.nativeLinker();
    return linker
        .downcallHandle(linker.defaultLookup().findOrThrow(name), type, options)
        .asSpreader(long[].class, arguments);
  }

  private static long call(MethodHandle function, long... arguments) throws Throwable {
    int result = (int) (long) function.invokeExact(arguments);
    if (result < 0) {
      throw new IOException("a system call failed");
    }
    return result;
  }
}
