package reprise.postgres.connection;

import java.util.Arrays;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets a node pass on to a command what it warns of while it does that command's work. */
public final class RelayedLog {
  private static volatile Consumer<String> listener = _ -> {};

  private RelayedLog() {}

  /** It hears all of this process's, on any thread. */
  public static void passOnTo(Consumer<String> only) {
    listener = only;
  }

  /** One whose warnings are passed on. They may have arguments, but no marker. */
  public static Logger logger(Class<?> owner) {
    Logger own = LoggerFactory.getLogger(owner);
    return (Logger)
        java.lang.reflect.Proxy.newProxyInstance(
            Logger.class.getClassLoader(),
            new Class<?>[] {Logger.class},
            (_, method, given) -> {
              if (method.getName().equals("warn")) {
                Object[] arguments =
                    method.isVarArgs()
                        ? (Object[]) given[1]
                        : Arrays.copyOfRange(given, 1, given.length);
                listener.accept(
                    org.slf4j.helpers.MessageFormatter.basicArrayFormat(
                        (String) given[0], arguments));
              }
              return method.invoke(own, given);
            });
  }
}
