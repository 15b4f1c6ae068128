package reprise.cli;

import java.util.List;

/** The top-level commands of one area. */
final class CaptureCommands {
  static final List<Class<?>> ALL = List.of();

  private CaptureCommands() {}
}
