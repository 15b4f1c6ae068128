package reprise.workload;

import static reprise.workload.OrmSession.column;
import static reprise.workload.OrmSession.newKey;
import static reprise.workload.OrmSession.repeated;

import java.math.BigDecimal;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import reprise.workload.OrmSession.Row;

/**
 * A logistics firm's order system, with the 400 tables of {@code orders.sql}. 30% of its requests
 * read the tariff's row. No statement's work grows with the tables, so the rate holds for hours.
 */
final class Orders implements OrmApplication {
  private static final int TARIFF = 1;
  private static final int WAREHOUSES = 4;
  private static final int CARRIERS = 12;
  private static final int WORKERS = 4;

  /** The mean number of orders that are placed between an order and a request for it. */
  private static final int ORDER_AGE = 1500;

  private final Zipf customers;
  private final Zipf products;
  private final Zipf warehouses = new Zipf(WAREHOUSES, 1.0);
  private final BackOffice backOffice;
  private final AtomicLong latestOrder;

  Orders(int rows) {
    customers = new Zipf(rows, 0.6);
    products = new Zipf(rows, 0.9);
    backOffice = new BackOffice(rows);
    latestOrder = new AtomicLong(rows);
  }

  @Override
  public List<Route> routes() {
    return List.of(
        page("products#show", 12, this::showProduct).readOnly(),
        page("quotes#show", 7, this::showQuote).readOnly(),
        page("quotes#create", 2, this::saveQuote),
        new Route("tokens#verify", 11, this::verifyToken),
        page("accounts#show", 8, this::showAccount).readOnly(),
        page("customers#update", 0.5, this::editProfile),
        page("orders#index", 4, this::listOrders).readOnly(),
        page("orders#show", 7, this::showOrder).readOnly(),
        page("orders#create", 3.5, this::placeOrder),
        page("shipments#create", 3, this::ship),
        page("shipments#show", 6, this::track).readOnly(),
        page("tracking_events#create", 4, this::scan),
        page("payments#create", 2, this::pay),
        page("documents#index", 4, backOffice::list).readOnly(),
        page("documents#show", 7, backOffice::show).readOnly(),
        page("watchers#show", 8, backOffice::showWatcher).readOnly(),
        page("documents#create", 1.5, backOffice::create),
        page("documents#update", 1.5, backOffice::update),
        page("notes#create", 1, backOffice::comment),
        new Route("users#ping", 1.5, backOffice::ping),
        new Route("admin/products#update", 0.2, this::reprice),
        new Route("admin/tariffs#update", 0.03, Orders::changeSurcharge));
  }

  @Override
  public List<Job> jobs() {
    var jobs =
        new ArrayList<>(
            Collections.nCopies(
                WORKERS, new Job("worker", Duration.ofMillis(50), false, Orders::workOffJobs)));
    jobs.add(new Job("dashboard", Duration.ofSeconds(1), false, Orders::showDashboard).readOnly());
    jobs.add(new Job("rollup", Duration.ofSeconds(10), false, Orders::rollUp));
    jobs.add(new Job("valuation", Duration.ofSeconds(30), false, this::valueStock).readOnly());
    return jobs;
  }

  /** A page first loads the tariff, with its feature flags. */
  private static Route page(String name, double weight, Work work) {
    return new Route(
        name,
        weight,
        db -> {
          db.run(
              "SELECT \"tariffs\".* FROM \"tariffs\" WHERE \"tariffs\".\"id\" = ? LIMIT ?",
              TARIFF,
              1);
          work.run(db);
        });
  }

  private void showProduct(OrmSession db) throws SQLException {
    for (Row product : db.run("SELECT * FROM products WHERE sku = ? LIMIT ?", sku(db), 1)) {
      db.run("SELECT available FROM availability WHERE product_id = ?", product.number(0));
    }
  }

  private void showQuote(OrmSession db) throws SQLException {
    db.run("SELECT freight_for(?, ?)", customer(db), product(db));
  }

  private void saveQuote(OrmSession db) throws SQLException {
    long customer = customer(db);
    long product = product(db);
    db.run(
        """
        INSERT INTO quotes (customer_id, product_id, freight) VALUES (?, ?, freight_for(?, ?)) \
        ON CONFLICT (customer_id) DO UPDATE SET product_id = excluded.product_id, \
        freight = excluded.freight, quoted_at = excluded.quoted_at RETURNING freight\
        """,
        customer,
        product,
        customer,
        product);
  }

  private void verifyToken(OrmSession db) throws SQLException {
    String token = "token-" + customer(db);
    for (Row found :
        db.run("SELECT customer_id, last_used_at FROM api_tokens WHERE token = ?", token)) {
      findCustomer(db, found.number(0));
    }
    if (db.random.nextInt(10) == 0) {
      db.run("UPDATE api_tokens SET last_used_at = now() WHERE token = ?", token);
    }
  }

  private static void findCustomer(OrmSession db, long id) throws SQLException {
    db.run(
        "SELECT \"customers\".* FROM \"customers\" WHERE \"customers\".\"id\" = ? LIMIT ?", id, 1);
  }

  private void showAccount(OrmSession db) throws SQLException {
    for (Row customer :
        db.run(
            """
            SELECT c1_0.id, c1_0.public_id, c1_0.name, c1_0.preferences, b1_0.owed FROM customers c1_0 \
            LEFT JOIN balances b1_0 ON b1_0.customer_id = c1_0.id WHERE c1_0.email = ?\
            """,
            "customer" + customer(db) + "@example.com")) {
      db.run("SELECT * FROM addresses WHERE customer_id = ? ORDER BY id", customer.number(0));
    }
  }

  /** With optimistic locking, so the update may find no row. */
  private void editProfile(OrmSession db) throws SQLException {
    for (Row customer :
        db.run("SELECT id, lock_version FROM customers WHERE id = ?", customer(db))) {
      db.run(
          """
          UPDATE customers SET preferences = preferences || CAST(? AS jsonb), lock_version = ? \
          WHERE id = ? AND lock_version = ?\
          """,
          "{\"language\": " + db.random.nextInt(5) + "}",
          customer.number(1) + 1,
          customer.number(0),
          customer.number(1));
    }
  }

  private void listOrders(OrmSession db) throws SQLException {
    List<Row> orders =
        db.run(
            "SELECT * FROM orders WHERE customer_id = ? ORDER BY id DESC LIMIT 10", customer(db));
    db.run("SELECT * FROM invoices WHERE order_id = ANY (?) ORDER BY id", column(orders, 0));
  }

  private void showOrder(OrmSession db) throws SQLException {
    for (Row order : db.run("SELECT * FROM orders WHERE id = ? LIMIT 1", recentOrder(db))) {
      findCustomer(db, order.number(1));
      db.run("SELECT * FROM order_lines WHERE order_id = ? ORDER BY id", order.number(0));
    }
  }

  private void placeOrder(OrmSession db) throws SQLException {
    long customer = customer(db);
    int warehouse = warehouses.draw(db.random);
    Object[] wanted = Stream.generate(() -> product(db)).limit(db.random.nextInt(1, 5)).toArray();
    List<Row> bought =
        db.run(
            "SELECT id, price FROM products WHERE id IN (%s) ORDER BY id"
                .formatted(repeated("?", wanted.length)),
            wanted);
    BigDecimal total =
        bought.stream().map(row -> row.decimal(1)).reduce(BigDecimal.ZERO, BigDecimal::add);
    db.transaction(
        () -> {
          long order =
              db.run(
                      """
                      INSERT INTO orders (customer_id, warehouse_id, total) VALUES (?, ?, ?) \
                      RETURNING id, created_at\
                      """,
                      customer,
                      warehouse,
                      total)
                  .getFirst()
                  .number(0);
          latestOrder.accumulateAndGet(order, Math::max);
          db.run(
              "INSERT INTO order_lines (order_id, product_id, quantity, price) VALUES %s RETURNING id"
                  .formatted(repeated("(?, ?, ?, ?)", bought.size())),
              bought.stream()
                  .flatMap(row -> Stream.<Object>of(order, row.number(0), 1, row.decimal(1)))
                  .toArray());
          enqueue(db, "confirmation", order);
          db.run("SELECT reserve_stock(?, ?)", order, warehouse);
        });
  }

  private void ship(OrmSession db) throws SQLException {
    long id = recentOrder(db);
    db.transaction(
        () -> {
          for (Row order :
              db.run(
                  "SELECT customer_id, total FROM orders WHERE id = ? AND status = ? FOR UPDATE",
                  id,
                  "placed")) {
            db.run("UPDATE orders SET status = ? WHERE id = ?", "shipped", id);
            db.run(
                """
                INSERT INTO shipments (order_id, carrier_id, tracking_code) VALUES (?, ?, ?) \
                RETURNING id\
                """,
                id,
                1 + db.random.nextInt(CARRIERS),
                "TRACK-" + id);
            enqueue(db, "dispatch note", id);
            db.run(
                "INSERT INTO invoices (order_id, customer_id, amount) VALUES (?, ?, ?) RETURNING"
                    + " id",
                id,
                order.number(0),
                order.decimal(1));
          }
        });
  }

  private void track(OrmSession db) throws SQLException {
    for (Row shipment :
        db.run("SELECT * FROM shipment_statuses WHERE tracking_code = ?", trackingCode(db))) {
      db.run(
          "SELECT * FROM tracking_events WHERE shipment_id = ? ORDER BY id DESC LIMIT 10",
          shipment.number(0));
    }
  }

  private void scan(OrmSession db) throws SQLException {
    for (Row shipment :
        db.run("SELECT id FROM shipments WHERE tracking_code = ?", trackingCode(db))) {
      db.run(
          "INSERT INTO tracking_events (shipment_id, details) VALUES (?, CAST(? AS jsonb))",
          shipment.number(0),
          "{\"status\": \"in transit\", \"hub\": " + db.random.nextInt(40) + "}");
    }
  }

  private void pay(OrmSession db) throws SQLException {
    db.transaction(() -> db.run("CALL pay_invoice(?, ?)", recentOrder(db), newKey()));
  }

  private void reprice(OrmSession db) throws SQLException {
    db.run(
        "UPDATE products SET price = ? WHERE sku = ?",
        BigDecimal.valueOf(db.random.nextInt(100, 10_000), 2),
        sku(db));
  }

  private static void changeSurcharge(OrmSession db) throws SQLException {
    db.run(
        "UPDATE tariffs SET fuel_surcharge = ?, updated_at = now() WHERE id = ?",
        BigDecimal.valueOf(db.random.nextInt(500, 2000), 4),
        TARIFF);
  }

  private static void enqueue(OrmSession db, String kind, long order) throws SQLException {
    db.run("INSERT INTO jobs (kind, order_id) VALUES (?, ?) RETURNING id", kind, order);
  }

  private static void workOffJobs(OrmSession db) throws SQLException {
    db.transaction(
        () -> {
          long[] jobs =
              column(
                  db.run(
                      """
                      SELECT id, kind, order_id FROM jobs WHERE run_at <= now() \
                      ORDER BY id LIMIT 50 FOR UPDATE SKIP LOCKED\
                      """),
                  0);
          if (jobs.length > 0) {
            db.run(
                """
                INSERT INTO notifications (job_id, kind, order_id) \
                SELECT id, kind, order_id FROM jobs WHERE id = ANY (?)\
                """,
                jobs);
            db.run("DELETE FROM jobs WHERE id = ANY (?)", jobs);
          }
        });
  }

  private static void showDashboard(OrmSession db) throws SQLException {
    db.run(
        """
        SELECT w.name, o.status, count(*), sum(o.total) FROM orders o \
        JOIN warehouses w ON w.id = o.warehouse_id \
        WHERE o.created_at > now() - interval '1 minute' GROUP BY 1, 2 ORDER BY 1, 2\
        """);
  }

  private static void rollUp(OrmSession db) throws SQLException {
    db.run(
        """
        INSERT INTO warehouse_totals SELECT warehouse_id, count(*), sum(total) FROM orders \
        WHERE created_at > now() - interval '2 minutes' GROUP BY 1 ORDER BY 1 \
        ON CONFLICT (warehouse_id) DO UPDATE SET orders = excluded.orders, revenue = excluded.revenue\
        """);
  }

  private void valueStock(OrmSession db) throws SQLException {
    db.run(
        """
        SELECT count(*), sum(s.available * p.price) FROM stock s \
        JOIN products p ON p.id = s.product_id WHERE s.warehouse_id = ?\
        """,
        warehouses.draw(db.random));
  }

  private long customer(OrmSession db) {
    return customers.draw(db.random);
  }

  private long product(OrmSession db) {
    return products.draw(db.random);
  }

  private String sku(OrmSession db) {
    return "SKU-" + product(db);
  }

  private long recentOrder(OrmSession db) {
    return Math.max(1, latestOrder.get() - (long) (ORDER_AGE * db.random.nextExponential()));
  }

  private String trackingCode(OrmSession db) {
    return "TRACK-" + recentOrder(db);
  }
}
