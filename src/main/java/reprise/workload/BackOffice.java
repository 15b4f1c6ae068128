package reprise.workload;

import java.sql.SQLException;
import java.util.List;

/**
 * The pages of the modules of {@link Orders}. Each department has its own sessions, and seven kinds
 * of document. In a statement, {@code #} stands for the module's name.
 */
final class BackOffice {
  private static final List<String> DEPARTMENTS =
      List.of(
          "billing",
          "claims",
          "customs",
          "fleet",
          "people",
          "purchasing",
          "quality",
          "sales",
          "yard");
  private static final List<String> DOCUMENTS =
      List.of("request", "contract", "inspection", "incident", "permit", "asset", "plan");
  private static final int KINDS = 20;

  private record Module(OrmSession db, String name) {
    List<OrmSession.Row> run(String sql, Object... arguments) throws SQLException {
      return db.run(sql.replace("#", name), arguments);
    }
  }

  private final Zipf modules = new Zipf(DOCUMENTS.size(), 1.0);
  private final Zipf users;
  private final Zipf parties;
  private final Zipf documents;

  BackOffice(int rows) {
    users = new Zipf(rows / 5 + 1, 0.6);
    parties = new Zipf(rows / 200 + 1, 0.8);
    documents = new Zipf(rows / 50 + 1, 0.8);
  }

  void list(OrmSession db) throws SQLException {
    Module module = module(db);
    int party = parties.draw(db.random);
    module.run("SELECT \"#_parties\".* FROM \"#_parties\" WHERE \"#_parties\".\"id\" = ?", party);
    module.run("SELECT * FROM #_list WHERE party_id = ? ORDER BY id DESC LIMIT 10", party);
  }

  void show(OrmSession db) throws SQLException {
    Module module = module(db);
    long id = document(db);
    module.run(
        "SELECT d.*, k.label FROM #s d JOIN #_kinds k ON k.id = d.kind_id WHERE d.id = ?", id);
    switch (db.random.nextInt(3)) {
      case 0 -> module.run("SELECT * FROM #_lines WHERE #_id = ? ORDER BY id", id);
      case 1 -> module.run("SELECT * FROM #_notes WHERE #_id = ? ORDER BY id DESC LIMIT 5", id);
      default ->
          db.run(
              "SELECT * FROM versions WHERE item_type = ? AND item_id = ? ORDER BY id DESC LIMIT 5",
              module.name,
              id);
    }
  }

  void showWatcher(OrmSession db) throws SQLException {
    int user = user(db);
    db.run("SELECT * FROM users WHERE id = ? LIMIT 1", user);
    module(db)
        .run(
            "SELECT 1 AS one FROM #_watchers WHERE #_id = ? AND user_id = ? LIMIT 1",
            document(db),
            user);
  }

  void create(OrmSession db) throws SQLException {
    Module module = module(db);
    db.transaction(
        () -> {
          long id =
              module
                  .run(
                      "INSERT INTO #s (party_id, kind_id, owner_id) VALUES (?, ?, ?) RETURNING id",
                      parties.draw(db.random),
                      1 + db.random.nextInt(KINDS),
                      user(db))
                  .getFirst()
                  .number(0);
          for (int lines = db.random.nextInt(1, 4); lines > 0; lines--) {
            module.run(
                "INSERT INTO #_lines (#_id, amount) VALUES (?, ?) RETURNING id", id, amount(db));
          }
          addVersion(module, id, "{\"state\": \"draft\"}");
        });
  }

  void update(OrmSession db) throws SQLException {
    Module module = module(db);
    long id = document(db);
    int total = amount(db);
    db.transaction(
        () -> {
          module.run("SELECT * FROM #s WHERE id = ? LIMIT 1 FOR UPDATE", id);
          module.run(
              "UPDATE #s SET state = ?, total = ?, updated_at = now() WHERE id = ?",
              "sent",
              total,
              id);
          addVersion(module, id, "{\"total\": " + total + "}");
        });
  }

  void comment(OrmSession db) throws SQLException {
    Module module = module(db);
    long id = document(db);
    int user = user(db);
    db.transaction(
        () -> {
          module.run(
              "INSERT INTO #_notes (#_id, author_id, body) VALUES (?, ?, ?) RETURNING id",
              id,
              user,
              "Checked against line " + amount(db));
          module.run("INSERT INTO #_watchers VALUES (?, ?) ON CONFLICT DO NOTHING", id, user);
        });
  }

  void ping(OrmSession db) throws SQLException {
    db.run("UPDATE users SET last_seen_at = now() WHERE id = ?", user(db));
  }

  private static void addVersion(Module module, long id, String change) throws SQLException {
    module.run(
        """
        INSERT INTO versions (item_type, item_id, change) VALUES (?, ?, CAST(? AS jsonb)) \
        RETURNING id\
        """,
        module.name,
        id,
        change);
  }

  private Module module(OrmSession db) {
    return new Module(
        db,
        DEPARTMENTS.get(db.number % DEPARTMENTS.size())
            + "_"
            + DOCUMENTS.get(modules.draw(db.random) - 1));
  }

  private long document(OrmSession db) {
    return documents.draw(db.random);
  }

  private int user(OrmSession db) {
    return users.draw(db.random);
  }

  private static int amount(OrmSession db) {
    return db.random.nextInt(1, 10_000);
  }
}
