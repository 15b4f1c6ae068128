package reprise.workload;

import static reprise.workload.OrmSession.newKey;

import java.math.BigDecimal;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import reprise.workload.OrmSession.Row;

/**
 * A warehouse system, with the tables of {@code depot.sql}. Half of its requests write, and 30%
 * touch the table {@code stock}. Sessions wait for its popular rows and for the warehouses' own,
 * and lock them in one order.
 */
final class Depot implements OrmApplication {
  private static final int ZONES = 100;

  private final Zipf items;
  private final Zipf warehouses = new Zipf(8, 1.0);
  private final AtomicLong latestShipment = new AtomicLong();

  Depot(int rows) {
    items = new Zipf(rows, 1.0);
  }

  /** Pickers outnumber reservations, so the queue stays short. */
  @Override
  public List<Route> routes() {
    return List.of(
        new Route("shipments.reserve", 20, this::reserve),
        new Route("tasks.pick", 21, Depot::pick),
        new Route("stock.receive", 8, this::receive),
        new Route("stock.count", 4, this::recount),
        new Route("stock.scrap", 25, this::scrap),
        new Route("stock.show", 38, this::showStock),
        new Route("movements.list", 22, this::listMovements),
        new Route("shipments.show", 26, this::showShipment));
  }

  @Override
  public List<Job> jobs() {
    return List.of(
        new Job("reports.valuation", Duration.ofSeconds(1), false, Depot::valueStock),
        new Job("reports.fast_movers", Duration.ofSeconds(1), false, Depot::rankMovers),
        new Job("carrier.feed", Duration.ofMillis(50), true, this::applyCarrierFeed));
  }

  private void reserve(OrmSession db) throws SQLException {
    int warehouse = warehouses.draw(db.random);
    int quantity = db.random.nextInt(1, 5);
    long[] wanted =
        LongStream.generate(() -> items.draw(db.random))
            .limit(db.random.nextInt(1, 4))
            .distinct()
            .sorted()
            .toArray();
    db.transaction(
        () -> {
          BigDecimal postage =
              db.run("SELECT price FROM carrier_rates WHERE zone = ?", zone(db))
                  .getFirst()
                  .decimal(0);
          long shipment =
              db.run(
                      """
                      INSERT INTO shipments (reference, warehouse_id, postage) VALUES (?, ?, ?) \
                      RETURNING shipments.id, shipments.created_at\
                      """,
                      newKey(),
                      warehouse,
                      postage)
                  .getFirst()
                  .number(0);
          latestShipment.accumulateAndGet(shipment, Math::max);
          db.run(
              """
              INSERT INTO shipment_lines (shipment_id, item_id, quantity, grams) \
              SELECT ?, items.id, ?, items.grams * ? FROM items WHERE items.id = ANY (?)\
              """,
              shipment,
              quantity,
              quantity,
              wanted);
          db.run(
              "INSERT INTO pick_tasks (shipment_id, warehouse_id) VALUES (?, ?)",
              shipment,
              warehouse);
          for (long item : wanted) {
            db.run(
                """
                UPDATE stock SET reserved = (stock.reserved + ?) \
                WHERE stock.warehouse_id = ? AND stock.item_id = ? \
                RETURNING stock.on_hand - stock.reserved\
                """,
                quantity,
                warehouse,
                item);
          }
        });
  }

  private static void pick(OrmSession db) throws SQLException {
    db.transaction(
        () -> {
          for (Row task :
              db.run(
                  """
                  SELECT id, shipment_id, warehouse_id FROM pick_tasks ORDER BY id LIMIT 1 \
                  FOR UPDATE SKIP LOCKED\
                  """)) {
            db.run("DELETE FROM pick_tasks WHERE pick_tasks.id = ?", task.number(0));
            dispatch(db, task.number(1), task.number(2));
          }
        });
  }

  private static void dispatch(OrmSession db, long shipment, long warehouse) throws SQLException {
    db.run(
        "UPDATE shipments SET status = ?, dispatched_at = clock_timestamp() WHERE shipments.id = ?",
        "dispatched",
        shipment);
    db.run(
        """
        INSERT INTO movements (warehouse_id, item_id, quantity, reason) \
        SELECT ?, item_id, -quantity, 'pick' FROM shipment_lines WHERE shipment_id = ? \
        ORDER BY item_id\
        """,
        warehouse,
        shipment);
    for (Row line :
        db.run(
            "SELECT item_id, quantity FROM shipment_lines WHERE shipment_id = ? ORDER BY item_id",
            shipment)) {
      db.run(
          """
          UPDATE stock SET on_hand = (stock.on_hand - ?), reserved = (stock.reserved - ?) \
          WHERE stock.warehouse_id = ? AND stock.item_id = ?\
          """,
          line.number(1),
          line.number(1),
          warehouse,
          line.number(0));
    }
    db.run(
        "UPDATE warehouses SET dispatched = dispatched + 1, last_dispatch_at = now() WHERE id = ?",
        warehouse);
  }

  private void receive(OrmSession db) throws SQLException {
    int warehouse = warehouses.draw(db.random);
    int quantity = db.random.nextInt(1, 25);
    db.transaction(
        () -> {
          for (Row item :
              db.run("SELECT id FROM items WHERE sku = ?", "SKU-" + items.draw(db.random))) {
            move(db, warehouse, item.number(0), quantity, "delivery");
            db.run(
                """
                INSERT INTO stock (warehouse_id, item_id, on_hand) VALUES (?, ?, ?) \
                ON CONFLICT (item_id, warehouse_id) \
                DO UPDATE SET on_hand = (stock.on_hand + excluded.on_hand)\
                """,
                warehouse,
                item.number(0),
                quantity);
          }
        });
  }

  /** Reads a row under its lock, and writes back a value that it computed. */
  private void recount(OrmSession db) throws SQLException {
    int warehouse = warehouses.draw(db.random);
    int item = items.draw(db.random);
    int difference = db.random.nextInt(-2, 3);
    db.transaction(
        () -> {
          for (Row row :
              db.run(
                  "SELECT on_hand FROM stock WHERE warehouse_id = ? AND item_id = ? FOR UPDATE",
                  warehouse,
                  item)) {
            db.run(
                """
                UPDATE stock SET on_hand = ?, counted_at = clock_timestamp() \
                WHERE warehouse_id = ? AND item_id = ?\
                """,
                row.number(0) + difference,
                warehouse,
                item);
            move(db, warehouse, item, difference, "count");
          }
        });
  }

  private void scrap(OrmSession db) throws SQLException {
    db.run(
        "UPDATE stock SET on_hand = on_hand - 1 WHERE warehouse_id = ? AND item_id = ? AND on_hand"
            + " > reserved",
        warehouses.draw(db.random),
        items.draw(db.random));
  }

  private static void move(OrmSession db, int warehouse, long item, int quantity, String reason)
      throws SQLException {
    db.run(
        """
        INSERT INTO movements (warehouse_id, item_id, quantity, reason) VALUES (?, ?, ?, ?) \
        RETURNING movements.id\
        """,
        warehouse,
        item,
        quantity,
        reason);
  }

  private void showStock(OrmSession db) throws SQLException {
    db.run(
        """
        SELECT warehouses.code, stock.on_hand - stock.reserved AS free, stock.counted_at \
        FROM items JOIN stock ON stock.item_id = items.id \
        JOIN warehouses ON warehouses.id = stock.warehouse_id \
        WHERE items.sku = ? ORDER BY warehouses.code\
        """,
        "SKU-" + items.draw(db.random));
  }

  private void listMovements(OrmSession db) throws SQLException {
    db.run(
        "SELECT * FROM movements WHERE item_id = ? ORDER BY id DESC LIMIT ?",
        items.draw(db.random),
        10);
  }

  private void showShipment(OrmSession db) throws SQLException {
    long shipment = recentShipment(db);
    db.run(
        """
        SELECT shipments.*, (SELECT sum(grams) FROM shipment_lines \
        WHERE shipment_id = shipments.id) AS grams FROM shipments WHERE shipments.id = ?\
        """,
        shipment);
    db.run("SELECT * FROM scans WHERE shipment_id = ? ORDER BY id DESC LIMIT 10", shipment);
  }

  private static void valueStock(OrmSession db) throws SQLException {
    db.transaction(
        () -> {
          db.run(
              """
              SELECT stock.warehouse_id, items.family, sum(stock.on_hand * items.cost), \
              sum(stock.reserved), max(stock.counted_at) \
              FROM stock JOIN items ON items.id = stock.item_id GROUP BY 1, 2 ORDER BY 1, 2\
              """);
          db.run("SELECT code, dispatched, last_dispatch_at FROM warehouses ORDER BY code");
        });
  }

  private static void rankMovers(OrmSession db) throws SQLException {
    db.run(
        """
        WITH latest AS (SELECT item_id, quantity FROM movements ORDER BY id DESC LIMIT 50000) \
        SELECT items.sku, sum(abs(quantity)) AS moved, \
        rank() OVER (ORDER BY sum(abs(quantity)) DESC) \
        FROM latest JOIN items ON items.id = latest.item_id \
        GROUP BY items.sku ORDER BY moved DESC, items.sku LIMIT 20\
        """);
  }

  private void applyCarrierFeed(OrmSession db) throws SQLException {
    db.transaction(
        () -> {
          db.run(
              "INSERT INTO scans (shipment_id, place) SELECT unnest(CAST(? AS bigint[])), ?",
              LongStream.generate(() -> recentShipment(db)).limit(3).toArray(),
              "hub " + db.random.nextInt(20));
          db.run(
              "UPDATE carrier_rates SET price = ?, updated_at = now() WHERE zone = ?",
              BigDecimal.valueOf(db.random.nextInt(300, 1300), 2),
              zone(db));
        });
  }

  private static int zone(OrmSession db) {
    return db.random.nextInt(1, ZONES + 1);
  }

  private long recentShipment(OrmSession db) {
    return Math.max(1, latestShipment.get() - db.random.nextInt(500));
  }
}
