package reprise.cli;

import static java.util.stream.Collectors.joining;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import reprise.host.deploy.PostgresUrl;
import reprise.model.Failure;

/** The demo's application: JDBC clients that move money between accounts, and look at them. */
final class DemoClients implements AutoCloseable {
  private static final int CLIENTS = 16;
  private static final int ACCOUNTS = 1000;
  private static final int HOT_ACCOUNTS = 20;
  private static final long THINK_NANOS = Duration.ofMillis(2).toNanos();
  private static final String LOST_CONFLICT = "40001";

  private final LongAdder transactions = new LongAdder();
  private final CompletableFuture<?> ended;
  private volatile boolean stopping;

  /** Creates the tables, and starts clients on each of the gateways. */
  DemoClients(List<PostgresUrl> gateways) {
    createTables(gateways.getFirst());
    ended =
        CompletableFuture.allOf(
            IntStream.range(0, CLIENTS)
                .mapToObj(
                    client ->
                        CompletableFuture.runAsync(
                            () -> work(gateways.get(client % gateways.size())),
                            task -> Thread.ofPlatform().daemon().start(task)))
                .toArray(CompletableFuture<?>[]::new));
  }

  /** Waits for this many more transactions, or until a client has failed. */
  void awaitTransactions(int count) {
    long target = transactions.sum() + count;
    while (transactions.sum() < target && !stopping) {
      LockSupport.parkNanos(THINK_NANOS);
    }
  }

  /** Stops the clients, and fails if one of them did. */
  @Override
  public void close() {
    stopping = true;
    ended.join();
  }

  private static void createTables(PostgresUrl gateway) {
    try (Connection connection = gateway.connect()) {
      run(connection, "CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL)");
      run(
          connection,
          "CREATE TABLE transfers (id bigserial PRIMARY KEY, payer int, payee int, amount int,"
              + " made timestamptz DEFAULT now())");
      run(
          connection,
          IntStream.range(0, ACCOUNTS)
              .mapToObj(id -> "(" + id + ", 1000)")
              .collect(joining(", ", "INSERT INTO accounts VALUES ", "")));
    } catch (SQLException error) {
      throw Failure.failed("the demo could not create its tables: " + error.getMessage());
    }
  }

  private void work(PostgresUrl gateway) {
    var random = ThreadLocalRandom.current();
    try (Connection connection = gateway.connect()) {
      while (!stopping) {
        int account = random.nextInt(random.nextBoolean() ? HOT_ACCOUNTS : ACCOUNTS - HOT_ACCOUNTS);
        switch (random.nextInt(4)) {
          case 0 -> run(connection, "SELECT balance FROM accounts WHERE id = ?", account);
          case 1 ->
              run(
                  connection,
                  "SELECT id, balance FROM accounts WHERE id BETWEEN ? AND ? ORDER BY id",
                  account,
                  account + 9);
          default ->
              transfer(
                  connection,
                  account,
                  account + random.nextInt(1, HOT_ACCOUNTS),
                  random.nextInt(1, 100));
        }
        transactions.increment();
        LockSupport.parkNanos(THINK_NANOS);
      }
    } catch (SQLException error) {
      throw Failure.failed("a demo client failed: " + error.getMessage());
    } finally {
      stopping = true;
    }
  }

  /** The payer has the lower ID, so that PostgreSQL's row locks cannot deadlock. */
  private static void transfer(Connection connection, int payer, int payee, int amount)
      throws SQLException {
    connection.setAutoCommit(false);
    try {
      run(connection, "UPDATE accounts SET balance = balance - ? WHERE id = ?", amount, payer);
      run(connection, "UPDATE accounts SET balance = balance + ? WHERE id = ?", amount, payee);
      run(
          connection,
          "INSERT INTO transfers (payer, payee, amount) VALUES (?, ?, ?) RETURNING id, made",
          payer,
          payee,
          amount);
      connection.commit();
    } catch (SQLException error) {
      if (!LOST_CONFLICT.equals(error.getSQLState())) {
        throw error;
      }
      connection.rollback();
    }
    connection.setAutoCommit(true);
  }

  private static void run(Connection connection, String sql, int... arguments) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int i = 0; i < arguments.length; i++) {
        statement.setInt(i + 1, arguments[i]);
      }
      statement.execute();
    }
  }
}
