package reprise.workload;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import reprise.model.Failure;

/**
 * What a workload's transactions do. The first three are the reference workloads. Each of the rest
 * is {@link #HOT_ROW} with one trait exaggerated.
 */
public enum Mix {
  HOT_ROW(0.001, 0.54),
  HOT_WRITE(0.05, 0.5),
  HOT_TABLE(0.25, 0.44),
  SCAN_HEAVY(0.001, 0.54),
  LONG_TRANSACTIONS(0.001, 0.54),
  SESSION_CHURN(0.001, 0.54),
  COMMIT_STORM(0.001, 1),
  BIG_ROWS(0.001, 0.54);

  /** Of all requests. */
  static final double HOT_SHARE = 0.3;

  /** Of writes, outside a hot row. */
  static final double INSERT_OR_DELETE_SHARE = 0.2;

  static final int LONG_STATEMENTS = 200;

  /** Of the hot object's touches. */
  final double hotWriteShare;

  /**
   * Of a writing transaction's other statements: set so that 9 to 10% of requests commit writes.
   */
  final double coldWriteShare;

  Mix(double hotWriteShare, double coldWriteShare) {
    this.hotWriteShare = hotWriteShare;
    this.coldWriteShare = coldWriteShare;
  }

  public static Mix named(String name) {
    return Arrays.stream(values())
        .filter(mix -> mix.toString().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                Failure.badInput(
                    "there is no workload "
                        + name
                        + "; try "
                        + List.of(values())
                        + ", or with `load` "
                        + OrmTraffic.names()));
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  public int defaultRows() {
    return this == BIG_ROWS ? 250 : Workload.ROWS;
  }

  /** Of transactions: those that are one autocommit read. */
  double autocommitShare() {
    return this == COMMIT_STORM ? 0 : 0.4;
  }

  /** Of the other transactions. */
  double writerShare() {
    return this == COMMIT_STORM ? 1 : 0.7;
  }

  /** Of the other transactions: those with {@link #LONG_STATEMENTS} statements, far apart. */
  double longShare() {
    return this == LONG_TRANSACTIONS ? 0.01 : 0;
  }

  int fewestStatements() {
    return this == COMMIT_STORM ? 1 : 2;
  }

  int mostStatements() {
    return this == COMMIT_STORM ? 2 : 7;
  }

  /** Of reads, outside a hot row. */
  double rangeShare() {
    return this == SCAN_HEAVY ? 0.6 : 0.1;
  }

  int rangeKeys() {
    return this == SCAN_HEAVY ? 50 : 10;
  }

  /** Of reads, outside a hot row: those that sum a whole table. */
  double scanShare() {
    return this == SCAN_HEAVY ? 0.001 : 0;
  }

  /** The chance that a session ends after a transaction, and a new one takes its place. */
  double churn() {
    return this == SESSION_CHURN ? 0.3 : 0;
  }

  int sentencesInARow() {
    return this == BIG_ROWS ? 100 : 1;
  }

  /** The mean length of a transaction that is not an autocommit read, without its commit. */
  double meanStatements() {
    return longShare() * LONG_STATEMENTS
        + (1 - longShare()) * (fewestStatements() + mostStatements()) / 2.0;
  }

  double requestsPerTransaction() {
    return 1 + (1 - autocommitShare()) * meanStatements();
  }

  double statementsPerTransaction() {
    return autocommitShare() + (1 - autocommitShare()) * meanStatements();
  }

  /** The chance that a statement goes to the hot object. */
  double hotChance() {
    return HOT_SHARE * requestsPerTransaction() / statementsPerTransaction();
  }

  /** The chance that such a statement writes, in a writing transaction. */
  double hotWriteChance() {
    double inWriters = (1 - autocommitShare()) * writerShare() * meanStatements();
    return hotWriteShare * statementsPerTransaction() / inWriters;
  }
}
