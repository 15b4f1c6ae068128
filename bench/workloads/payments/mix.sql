\set c random(1, 5000)
\if :client_id < 5
BEGIN;
\set job 0
SELECT id AS job, kind, order_id FROM jobs WHERE run_at <= now() ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED \aset
\if :job > 0
INSERT INTO notifications (job_id, kind, order_id) SELECT id, kind, order_id FROM jobs WHERE id = :job;
DELETE FROM jobs WHERE id = :job;
\endif
COMMIT;
\elif :client_id < 14
\set k :client_id * 1000000
SELECT coalesce(max(order_id), :k) + 1 AS o FROM invoices WHERE order_id BETWEEN :k AND :k + 999999 \gset
BEGIN;
INSERT INTO invoices (order_id, customer_id, amount) VALUES (:o, :c, 10) RETURNING id;
INSERT INTO jobs (kind, order_id) VALUES ('x', :o) RETURNING id;
COMMIT;
\sleep 5 ms
\elif :client_id < 30
\set k random(5, 13) * 1000000
SELECT coalesce(max(order_id), :k) AS o FROM invoices WHERE order_id BETWEEN :k AND :k + 999999 \gset
\set o :o + random(0, 1)
BEGIN;
CALL pay_invoice(:o);
COMMIT;
\sleep 5 ms
\else
SELECT owed FROM balances WHERE customer_id = :c;
\sleep 50 ms
\endif
