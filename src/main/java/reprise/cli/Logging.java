package reprise.cli;

/** Logs go to standard error, at the level that REPRISE_LOG names. */
final class Logging {
  private static final String PREFIX = "org.slf4j.simpleLogger.";

  private Logging() {}

  /** Must come before the first logger is made. */
  static void setUp(String defaultLevel) {
    System.setProperty(PREFIX + "defaultLogLevel", Main.environment("REPRISE_LOG", defaultLevel));
    System.setProperty(PREFIX + "log.io.netty", "warn");
    System.setProperty(PREFIX + "showDateTime", "true");
    System.setProperty(PREFIX + "dateTimeFormat", "yyyy-MM-dd'T'HH:mm:ss.SSSXXX");
    System.setProperty(PREFIX + "showShortLogName", "true");
  }
}
