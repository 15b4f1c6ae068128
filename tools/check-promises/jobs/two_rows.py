"""Cases in which a transaction sees two rows with one key: its own, and one that was removed since its snapshot.

The planner takes the key for unique, so results follow the plan. Each capture is replayed under other plans.
"""
import collections

TABLES = [
    "DROP TABLE IF EXISTS shelves, slots, copies, owners CASCADE",
    "CREATE TABLE slots (id int PRIMARY KEY, code int UNIQUE, item text){partitioned}",
    "CREATE TABLE shelves (id int PRIMARY KEY)",
    "CREATE TABLE copies (id int, item text)",
    "INSERT INTO slots SELECT n, n, 'old' FROM generate_series(1, 6) n",
    "INSERT INTO shelves SELECT generate_series(1, 6)",
    "CREATE VIEW stocked AS SELECT s.id, t.item FROM shelves s LEFT JOIN slots t USING (id)",
    "CREATE OR REPLACE FUNCTION stock(wanted int) RETURNS void LANGUAGE plpgsql AS"
    " $$ BEGIN INSERT INTO slots VALUES (wanted, 103, 'new'); END $$",
]
PARTITIONS = ["CREATE TABLE slots_low PARTITION OF slots FOR VALUES FROM (0) TO (5)",
              "CREATE TABLE slots_high PARTITION OF slots DEFAULT"]
JOIN = "SELECT s.id, t.item FROM shelves s LEFT JOIN slots t USING (id) ORDER BY s.id"
READS = [JOIN, "SELECT * FROM stocked", "SELECT s.id, t.item FROM shelves s JOIN slots t ON t.code = s.id",
         "SELECT id, item FROM slots GROUP BY id", "SELECT item FROM slots WHERE id >= 3 ORDER BY id LIMIT 1",
         "SELECT item FROM slots WHERE id = 3", "SELECT count(*) FROM shelves JOIN slots USING (id)"]
# The first replay changes nothing, and so settles whatever a matching run can.
PLANNER_SETTINGS = [[], ["enable_hashjoin", "enable_mergejoin"], ["enable_nestloop", "enable_mergejoin"],
                    ["enable_nestloop", "enable_hashjoin", "enable_hashagg", "enable_seqscan"]]

Case = collections.namedtuple("Case", "removal insertion level then waits partitioned more", defaults=[
    "DELETE FROM slots WHERE id = 3", "INSERT INTO slots VALUES (3, 103, 'new')", "REPEATABLE READ", READS, False,
    False, []])
CASES = {
    "deleted": Case(),
    "serializable": Case(level="SERIALIZABLE"),
    "moved-away": Case(removal="UPDATE slots SET id = 30 WHERE id = 3"),
    "moved-in": Case(insertion="UPDATE slots SET id = 3, item = 'new' WHERE id = 6"),
    "unique-column": Case("UPDATE slots SET code = 30 WHERE id = 3", "INSERT INTO slots VALUES (9, 3, 'new')"),
    "deleted-by-scan": Case(removal="DELETE FROM slots WHERE code + 0 = 3"),
    "upsert": Case(insertion="INSERT INTO slots VALUES (3, 103, 'new') ON CONFLICT (id) DO UPDATE SET item = 'both'"),
    "in-a-function": Case(insertion="SELECT stock(3)"),
    "in-a-savepoint": Case(insertion="SAVEPOINT s; INSERT INTO slots SELECT 1 + 2, 103, 'new'; RELEASE s"),
    "after-a-wait": Case(waits=True),
    "partitioned": Case(partitioned=True, then=READS[:2] + READS[4:]),
    "copied": Case(then=["INSERT INTO copies SELECT * FROM stocked"]),
    "counted": Case(then=["INSERT INTO copies VALUES (0, '')", "UPDATE copies SET item = (SELECT max(item) || min(item)"
                          " FROM stocked WHERE id BETWEEN 3 AND 3 + copies.id)"]),
    "merged": Case(insertion="MERGE INTO slots USING (SELECT 3 AS n) s ON false"
                             " WHEN NOT MATCHED THEN INSERT VALUES (n, 103, 'new')"),
    "cascaded": Case(removal="DELETE FROM owners WHERE id = 3",
                     more=["CREATE TABLE owners AS SELECT id FROM slots", "ALTER TABLE owners ADD PRIMARY KEY (id)",
                           "ALTER TABLE slots ADD owner int REFERENCES owners ON DELETE CASCADE",
                           "UPDATE slots SET owner = id"]),
    "two-columns": Case("UPDATE slots SET shelf = 30 WHERE id = 3", "INSERT INTO slots VALUES (9, 9, 'new', 3, 1)",
                        then=["SELECT s.id, t.item FROM shelves s LEFT JOIN slots t ON (t.shelf, t.tier) = (s.id, 1)"],
                        more=["ALTER TABLE slots ADD shelf int, ADD tier int", "UPDATE slots SET shelf = id, tier = 1",
                              "CREATE UNIQUE INDEX ON slots (shelf, tier)"]),
    "control": Case(removal="UPDATE slots SET item = 'other' WHERE id = 2", insertion="INSERT INTO shelves VALUES (7)"),
}


def tables(case):
    texts = [it.replace("{partitioned}", " PARTITION BY RANGE (id)" * case.partitioned) for it in TABLES]
    if case.partitioned:
        texts[1:2] = [texts[1].replace(" UNIQUE", ""), *PARTITIONS]
    return texts + case.more
