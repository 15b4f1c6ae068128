package reprise.host.deploy;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.util.List;
import reprise.model.Failure;

/** Replaces this process with another, which keeps its ID, so that signals reach the right one. */
public final class Exec {
  private Exec() {}

  /** Returns only if the program could not be run, with the failure to throw. */
  public static Failure replaceProcess(List<String> command) {
    Linker linker = Linker.nativeLinker();
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment arguments = arena.allocate(ADDRESS, command.size() + 1L);
      for (int i = 0; i < command.size(); i++) {
        arguments.setAtIndex(ADDRESS, i, arena.allocateFrom(command.get(i)));
      }
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("execv"),
              FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS))
          .invoke(arguments.getAtIndex(ADDRESS, 0), arguments);
      return Failure.failed("cannot run " + command.getFirst());
    } catch (Throwable error) {
      return Failure.failed("cannot run " + command.getFirst() + ": " + error);
    }
  }
}
