-- One client updates 200,000 rows at a time, one imports 5,000, and one sums a region. The others use single rows.
\set r random(0, 1)
\set a random(400001, 600000)
\if :client_id = 0
  UPDATE accounts SET cents = cents + 1, updated_at = now() WHERE region = :r;
  \sleep 3 s
\elif :client_id = 1
  INSERT INTO imports (account, cents) SELECT :a - i, i FROM generate_series(1, 5000) i;
  \sleep 300 ms
\elif :client_id = 2
  SELECT count(*), sum(cents) FROM accounts WHERE region = :r;
  \sleep 500 ms
\elif random(1, 100) <= 25
  UPDATE accounts SET cents = cents + 1, updated_at = now() WHERE id = :a;
\else
  SELECT * FROM accounts WHERE id = :a;
\endif
