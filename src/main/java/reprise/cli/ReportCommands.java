package reprise.cli;

import java.util.List;

/** The top-level commands of one area. */
final class ReportCommands {
  static final List<Class<?>> ALL = List.of();

  private ReportCommands() {}
}
