package reprise.workload;

import reprise.model.Failure;

/**
 * A mix at a size.
 *
 * @param tables the first holds the hot object
 * @param rows in each table, with keys from 1
 * @param rate requests a second, as far as that many sessions can make them
 */
public record Workload(Mix mix, int sessions, int tables, int rows, double rate, long seed) {
  public static final int SESSIONS = 6000;
  public static final int TABLES = 400;
  public static final int ROWS = 25_000;
  public static final double RATE = 25_000;

  /** No database reaches this rate, so sessions that aim at it never pause. */
  public static final int MAX_RATE = 10_000_000;

  public Workload {
    requireSize(sessions, rows, rate);
    requireBetween("--tables", tables, 2, 10_000);
  }

  static void requireSize(int sessions, int rows, double rate) {
    requireBetween("--sessions", sessions, 1, 1_000_000);
    requireBetween("--rows", rows, 1, 10_000_000);
    requireBetween("--rate", rate, 1, MAX_RATE);
  }

  private static void requireBetween(String option, double value, int low, int high) {
    if (!(value >= low && value <= high)) {
      throw Failure.badInput(option + " must be from " + low + " to " + high);
    }
  }
}
