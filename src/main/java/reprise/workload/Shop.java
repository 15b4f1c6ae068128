package reprise.workload;

import static reprise.workload.OrmSession.column;
import static reprise.workload.OrmSession.newKey;
import static reprise.workload.OrmSession.repeated;

import java.math.BigDecimal;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import reprise.workload.OrmSession.Row;

/**
 * An order system, with the tables of {@code shop.sql}. A fifth of its requests write, and 30% read
 * the store's row. The data fixes every answer, and locks are taken in one order.
 */
final class Shop implements OrmApplication {
  private static final int STORE = 1;
  private static final int PAGE = 12;

  private final Zipf customers;
  private final Zipf products;
  private final Zipf categories = new Zipf(200, 1.0);
  private final Zipf pages = new Zipf(5, 1.5);
  private final AtomicLong latestOrder = new AtomicLong();

  Shop(int rows) {
    customers = new Zipf(rows, 0.6);
    products = new Zipf(rows, 0.9);
  }

  @Override
  public List<Route> routes() {
    return List.of(
        page("products#index", 8, this::browse),
        page("products#show", 20, this::showProduct),
        page("sessions#create", 4, this::logIn),
        page("orders#index", 4, this::listOrders),
        page("orders#track", 6, this::track),
        page("carts#show", 16, this::showCart),
        page("carts#add", 14, this::addToCart),
        page("carts#remove", 6, this::removeFromCart),
        page("orders#create", 3.5, this::checkOut),
        page("customers#update", 2, this::editProfile),
        page("customers#create", 0.5, this::signUp),
        new Route("admin/orders#ship", 1.5, this::ship),
        new Route("admin/products#update", 0.5, this::reprice),
        new Route("admin/stores#update", 0.1, Shop::changeBanner));
  }

  @Override
  public List<Job> jobs() {
    return List.of(new Job("outbox", Duration.ofMillis(50), false, Shop::relayOutbox));
  }

  /** A page first loads the store's settings. */
  private static Route page(String name, double weight, Work work) {
    return new Route(
        name,
        weight,
        db -> {
          db.run(
              "SELECT \"stores\".* FROM \"stores\" WHERE \"stores\".\"id\" = ? LIMIT ?", STORE, 1);
          work.run(db);
        });
  }

  private void browse(OrmSession db) throws SQLException {
    List<Row> found =
        db.run(
            """
            SELECT p1_0.id, p1_0.sku, p1_0.name, p1_0.price, p1_0.attributes ->> 'colour' \
            FROM products p1_0 JOIN categories c1_0 ON c1_0.id = p1_0.category_id \
            WHERE c1_0.slug = ? ORDER BY p1_0.name, p1_0.id OFFSET ? ROWS FETCH FIRST ? ROWS ONLY\
            """,
            "category-" + categories.draw(db.random),
            PAGE * (pages.draw(db.random) - 1),
            PAGE);
    db.run(
        "SELECT product_id, available FROM inventory WHERE product_id = ANY (?) ORDER BY"
            + " product_id",
        column(found, 0));
  }

  private void showProduct(OrmSession db) throws SQLException {
    for (Row product :
        db.run(
            """
            SELECT "products".* FROM "products" WHERE ("products"."sku" = ?) LIMIT ?\
            """,
            "SKU-" + product(db),
            1)) {
      db.run("SELECT available FROM inventory WHERE (product_id = ?)", product.number(0));
    }
  }

  private void logIn(OrmSession db) throws SQLException {
    for (Row customer :
        db.run(
            """
            SELECT c.id, c.public_id, c.name, c.preferences, t.orders, t.spent FROM customers c \
            LEFT JOIN customer_totals t ON t.customer_id = c.id WHERE c.email = ?\
            """,
            "customer" + customer(db) + "@example.com")) {
      db.run(
          "SELECT * FROM activities WHERE customer_id = ? ORDER BY id DESC LIMIT 5",
          customer.number(0));
      logActivity(db, customer.number(0), "logged in", "{\"method\": \"password\"}");
    }
  }

  private void listOrders(OrmSession db) throws SQLException {
    List<Row> orders =
        db.run(
            """
            SELECT "orders".* FROM "orders" WHERE "orders"."customer_id" = ? \
            ORDER BY "orders"."id" DESC LIMIT ?\
            """,
            customer(db),
            5);
    db.run(
        """
        SELECT l.id, l.order_id, l.quantity, l.price, p.sku, p.name FROM order_lines l \
        JOIN products p ON p.id = l.product_id WHERE l.order_id = ANY (?) ORDER BY l.id\
        """,
        column(orders, 0));
  }

  private void track(OrmSession db) throws SQLException {
    db.run(
        """
        SELECT o.id, o.status, o.updated_at, p.id, p.amount, p.created_at FROM orders o \
        LEFT JOIN payments p ON p.order_id = o.id WHERE o.tracking_code = ? ORDER BY p.id\
        """,
        "TRACK-" + recentOrder(db));
  }

  private void showCart(OrmSession db) throws SQLException {
    db.run(
        """
        SELECT count(*), coalesce(sum(i.quantity * p.price), 0) FROM cart_items i \
        JOIN products p ON p.id = i.product_id WHERE i.customer_id = ?\
        """,
        customer(db));
  }

  private void addToCart(OrmSession db) throws SQLException {
    db.run(
        """
        INSERT INTO cart_items (customer_id, product_id, quantity) VALUES (?, ?, ?) \
        ON CONFLICT (customer_id, product_id) \
        DO UPDATE SET quantity = cart_items.quantity + excluded.quantity RETURNING id, quantity\
        """,
        customer(db),
        product(db),
        db.random.nextInt(1, 4));
  }

  private void removeFromCart(OrmSession db) throws SQLException {
    for (Row item :
        db.run(
            "SELECT id FROM cart_items WHERE customer_id = ? ORDER BY id LIMIT 1", customer(db))) {
      db.transaction(() -> db.run("DELETE FROM cart_items WHERE id = ?", item.number(0)));
    }
  }

  /** Buys up to three products from the cart, and one more. */
  private void checkOut(OrmSession db) throws SQLException {
    long customer = customer(db);
    db.run("SELECT * FROM addresses WHERE customer_id = ? ORDER BY id", customer);
    db.transaction(
        () -> {
          List<Row> cart =
              db.run(
                  "SELECT id, product_id FROM cart_items WHERE customer_id = ? ORDER BY id LIMIT 3",
                  customer);
          Object[] wanted =
              LongStream.concat(LongStream.of(column(cart, 1)), LongStream.of(product(db)))
                  .boxed()
                  .toArray();
          List<Row> bought =
              db.run(
                  "SELECT id, price FROM products WHERE id IN (%s) ORDER BY id"
                      .formatted(repeated("?", wanted.length)),
                  wanted);
          long order = placeOrder(db, customer, bought);
          db.run("DELETE FROM cart_items WHERE id = ANY (?)", column(cart, 0));
          logActivity(db, customer, "ordered", "{\"order\": " + order + "}");
          publish(db, "order.placed", order);
          for (Row product : bought) {
            db.run(
                "UPDATE inventory SET available = available - ? WHERE product_id = ?",
                1,
                product.number(0));
          }
        });
  }

  private long placeOrder(OrmSession db, long customer, List<Row> bought) throws SQLException {
    BigDecimal total =
        bought.stream().map(row -> row.decimal(1)).reduce(BigDecimal.ZERO, BigDecimal::add);
    long order =
        db.run(
                "INSERT INTO orders (customer_id, total) VALUES (?, ?) RETURNING id, created_at",
                customer,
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
    db.run(
        "INSERT INTO payments (order_id, idempotency_key, amount) VALUES (?, ?, ?) RETURNING id",
        order,
        newKey(),
        total);
    return order;
  }

  /** With optimistic locking, so the update may find no row. */
  private void editProfile(OrmSession db) throws SQLException {
    for (Row customer :
        db.run("SELECT id, lock_version, updated_at FROM customers WHERE id = ?", customer(db))) {
      db.transaction(
          () ->
              db.run(
                  """
                  UPDATE customers SET preferences = preferences || CAST(? AS jsonb), \
                  lock_version = ? WHERE id = ? AND lock_version = ?\
                  """,
                  "{\"theme\": " + db.random.nextInt(5) + "}",
                  customer.number(1) + 1,
                  customer.number(0),
                  customer.number(1)));
    }
  }

  private void signUp(OrmSession db) throws SQLException {
    String email = newKey() + "@example.com";
    db.transaction(
        () -> {
          db.run("SELECT 1 AS one FROM customers WHERE email = ? LIMIT 1", email);
          long customer =
              db.run(
                      "INSERT INTO customers (email, name) VALUES (?, ?) RETURNING id, public_id",
                      email,
                      "New customer")
                  .getFirst()
                  .number(0);
          db.run(
              "INSERT INTO addresses (customer_id, street, postcode) VALUES (?, ?, ?)",
              customer,
              customer(db) + " Harbour Road",
              "" + db.random.nextInt(10_000, 100_000));
        });
  }

  private void ship(OrmSession db) throws SQLException {
    long order = recentOrder(db);
    db.transaction(
        () -> {
          if (!db.run("SELECT id FROM orders WHERE id = ? AND status = 'placed' FOR UPDATE", order)
              .isEmpty()) {
            db.run(
                "UPDATE orders SET status = ?, tracking_code = ? WHERE id = ?",
                "shipped",
                "TRACK-" + order,
                order);
            publish(db, "order.shipped", order);
          }
        });
  }

  private void reprice(OrmSession db) throws SQLException {
    db.run(
        "UPDATE products SET price = ? WHERE sku = ?",
        BigDecimal.valueOf(db.random.nextInt(100, 10_000), 2),
        "SKU-" + product(db));
  }

  private static void changeBanner(OrmSession db) throws SQLException {
    db.run(
        """
        UPDATE stores SET settings = jsonb_set(settings, '{banner}', CAST(? AS jsonb)), \
        updated_at = now() WHERE id = ?\
        """,
        "" + db.random.nextInt(1000),
        STORE);
  }

  private static void relayOutbox(OrmSession db) throws SQLException {
    List<Row> events = db.run("SELECT * FROM outbox ORDER BY id LIMIT 500");
    if (!events.isEmpty()) {
      db.run("DELETE FROM outbox WHERE id = ANY (?)", column(events, 0));
    }
  }

  private static void publish(OrmSession db, String topic, long order) throws SQLException {
    db.run(
        "INSERT INTO outbox (topic, payload) VALUES (?, CAST(? AS jsonb))",
        topic,
        "{\"order\": " + order + "}");
  }

  private static void logActivity(OrmSession db, long customer, String action, String details)
      throws SQLException {
    db.run(
        "INSERT INTO activities (customer_id, action, details) VALUES (?, ?, CAST(? AS jsonb))",
        customer,
        action,
        details);
  }

  private long customer(OrmSession db) {
    return customers.draw(db.random);
  }

  private long product(OrmSession db) {
    return products.draw(db.random);
  }

  private long recentOrder(OrmSession db) {
    return Math.max(1, latestOrder.get() - db.random.nextInt(200));
  }
}
