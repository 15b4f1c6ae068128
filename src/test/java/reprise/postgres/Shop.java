package reprise.postgres;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.SplittableRandom;

/** A JDBC application with joins, foreign keys, triggers, savepoints and row locks. */
final class Shop {
  static final String SCHEMA =
      """
      CREATE TABLE customers (id int PRIMARY KEY, email text UNIQUE NOT NULL,
        balance numeric(12, 2) NOT NULL);
      CREATE TABLE products (sku text PRIMARY KEY, price numeric(8, 2) NOT NULL,
        stock int NOT NULL CHECK (stock >= 0));
      CREATE TABLE orders (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
        token uuid NOT NULL DEFAULT gen_random_uuid(), customer int NOT NULL REFERENCES customers,
        total numeric(12, 2) NOT NULL DEFAULT 0, state text NOT NULL DEFAULT 'new',
        placed timestamptz NOT NULL DEFAULT now());
      CREATE INDEX orders_by_customer ON orders (customer);
      CREATE TABLE lines (order_id bigint REFERENCES orders ON DELETE CASCADE,
        sku text REFERENCES products, qty int NOT NULL, price numeric(8, 2),
        PRIMARY KEY (order_id, sku));
      CREATE TABLE audit (id bigserial, at timestamp DEFAULT CURRENT_TIMESTAMP, sku text, stock int)
        PARTITION BY HASH (sku);
      CREATE TABLE audit_0 PARTITION OF audit FOR VALUES WITH (MODULUS 2, REMAINDER 0);
      CREATE TABLE audit_1 PARTITION OF audit FOR VALUES WITH (MODULUS 2, REMAINDER 1);
      CREATE FUNCTION price_line() RETURNS trigger LANGUAGE plpgsql AS $$
      BEGIN
        SELECT price INTO NEW.price FROM products WHERE sku = NEW.sku;
        UPDATE orders SET total = total + NEW.price * NEW.qty WHERE id = NEW.order_id;
        RETURN NEW;
      END $$;
      CREATE TRIGGER price_line BEFORE INSERT ON lines FOR EACH ROW EXECUTE FUNCTION price_line();
      CREATE FUNCTION note_stock() RETURNS trigger LANGUAGE plpgsql AS $$
      BEGIN
        INSERT INTO audit (sku, stock) VALUES (NEW.sku, NEW.stock);
        RETURN NULL;
      END $$;
      CREATE TRIGGER note_stock AFTER UPDATE ON products FOR EACH ROW EXECUTE FUNCTION note_stock();
      CREATE FUNCTION with_tax(net numeric) RETURNS numeric LANGUAGE sql IMMUTABLE
        AS 'SELECT round(net * 1.20, 2)';
      CREATE VIEW recent AS SELECT o.id, c.email, o.total, now() - o.placed AS waiting
        FROM orders o JOIN customers c ON c.id = o.customer;
      INSERT INTO customers SELECT i, 'c' || i || '@example.com', 1000 FROM generate_series(1, 40) i;
      INSERT INTO products SELECT 'sku-' || i, i * 1.5, 6 FROM generate_series(1, 25) i;
      """;

  private final Connection connection;
  private final SplittableRandom random;

  Shop(Connection connection, int seed) {
    this.connection = connection;
    random = new SplittableRandom(seed);
  }

  /** Lost conflicts, deadlocks and broken constraints are part of the workload. */
  void work(int transactions, int isolation) throws SQLException {
    connection.setTransactionIsolation(isolation);
    connection.setAutoCommit(false);
    for (int i = 0; i < transactions; i++) {
      try {
        switch (random.nextInt(10)) {
          case 0, 1, 2, 3 -> order();
          case 4 -> restock();
          case 5 -> cancel();
          case 6 -> register();
          default -> browse();
        }
        connection.commit();
      } catch (SQLException error) {
        if (!error.getSQLState().matches("40...|23...")) {
          throw error;
        }
        connection.rollback();
      }
    }
  }

  private void order() throws SQLException {
    int customer = customer();
    Rig.run(connection, "SELECT balance FROM customers WHERE id = ? FOR UPDATE", customer);
    Object id =
        Rig.run(
                connection,
                "INSERT INTO orders (customer) VALUES (?) RETURNING id, token",
                customer)
            .getFirst();
    for (int sku : random.ints(3, 1, 27).sorted().toArray()) {
      Savepoint line = connection.setSavepoint();
      try {
        int qty = 1 + random.nextInt(3);
        Rig.run(
            connection, "UPDATE products SET stock = stock - ? WHERE sku = ?", qty, "sku-" + sku);
        Rig.run(connection, "INSERT INTO lines VALUES (?, ?, ?)", id, "sku-" + sku, qty);
        connection.releaseSavepoint(line);
      } catch (SQLException error) {
        if (!error.getSQLState().startsWith("23")) {
          throw error;
        }
        connection.rollback(line);
      }
    }
    Object due =
        Rig.run(connection, "SELECT with_tax(total) FROM orders WHERE id = ?", id).getFirst();
    Rig.run(connection, "UPDATE customers SET balance = balance - ? WHERE id = ?", due, customer);
  }

  private void restock() throws SQLException {
    String sku = "sku-" + random.nextInt(1, 26);
    Rig.run(connection, "UPDATE products SET stock = stock + 20 WHERE sku = ? AND stock < 4", sku);
  }

  private void cancel() throws SQLException {
    String latest = "SELECT id FROM orders WHERE customer = ? ORDER BY id DESC LIMIT 1";
    for (Object id : Rig.run(connection, latest, customer())) {
      Rig.run(connection, "DELETE FROM orders WHERE id = ?", id);
    }
  }

  private void register() throws SQLException {
    String email = "new" + random.nextInt(60) + "@example.com";
    Rig.run(connection, "INSERT INTO customers VALUES (?, ?, 0)", random.nextInt(100, 200), email);
  }

  private void browse() throws SQLException {
    Rig.run(
        connection,
        """
        SELECT o.id, p.sku, l.qty, p.stock, o.token, o.placed
        FROM orders o JOIN lines l ON l.order_id = o.id JOIN products p ON p.sku = l.sku
        WHERE o.customer = ? ORDER BY o.id, p.sku
        """,
        customer());
    Rig.run(connection, "SELECT * FROM recent WHERE email = ?", "c" + customer() + "@example.com");
    Rig.run(connection, "SELECT max(id), count(*), max(at) FROM audit");
  }

  private int customer() {
    return random.nextInt(1, 41);
  }
}
