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
  public static final double RATE = 25_000;

  public Workload {
    requireBetween("--sessions", sessions, 1, 1_000_000);
    requireBetween("--tables", tables, 2, 10_000);
    requireBetween("--rows", rows, 1, 10_000_000);
    requireBetween("--rate", rate, 1, 10_000_000);
  }

  private static void requireBetween(String option, double value, int low, int high) {
    if (!(value >= low && value <= high)) {
      throw Failure.badInput(option + " must be from " + low + " to " + high);
    }
  }
}
