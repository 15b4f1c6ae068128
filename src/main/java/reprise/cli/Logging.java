package reprise.cli;

/**
 * Logs go to standard error, at the level that REPRISE_LOG names. They are set up before the first
 * logger is made.
 */
final class Logging {
  private static final String PREFIX = "org.slf4j.simpleLogger.";

  private Logging() {}

  /** Bare warnings, unless the user has asked for a log. */
  static void forCommand() {
    // A log shows a command's steps, and where an internal error arose. Off, since it buries the
    // result. Set REPRISE_LOG to look into a failure. See journal/switches.md.
    if (Main.environment("REPRISE_LOG", "").isEmpty()) {
      System.setProperty(PREFIX + "defaultLogLevel", "warn");
      System.setProperty(PREFIX + "warnLevelString", "reprise:");
      System.setProperty(PREFIX + "showThreadName", "false");
      System.setProperty(PREFIX + "showLogName", "false");
    } else {
      forNode();
    }
  }

  static void forNode() {
    System.setProperty(PREFIX + "defaultLogLevel", Main.environment("REPRISE_LOG", "info"));
    System.setProperty(PREFIX + "log.io.netty", "warn");
    System.setProperty(PREFIX + "showDateTime", "true");
    System.setProperty(PREFIX + "dateTimeFormat", "yyyy-MM-dd'T'HH:mm:ss.SSSXXX");
    System.setProperty(PREFIX + "showShortLogName", "true");
  }
}
