-- A replication tool gives its commits its source's times, which are ahead or behind.
\with row-changes
\schema
CREATE TABLE t (id int PRIMARY KEY, n int);
SELECT pg_replication_origin_create('up') WHERE pg_replication_origin_oid('up') IS NULL;
\clients 1 1
@direct SELECT pg_replication_origin_session_setup('up')
@direct BEGIN; SELECT pg_replication_origin_xact_setup('0/1', now() + interval '1 h'); INSERT INTO t VALUES (1, 0)
@direct SELECT pg_sleep(1); COMMIT &
INSERT INTO t VALUES (1, 1)
BEGIN; UPDATE t SET n = n + 1
@direct BEGIN; SELECT pg_replication_origin_xact_setup('0/2', now() - interval '1 h'); UPDATE t SET n = n * 10; COMMIT &
SELECT pg_sleep(0.5)
COMMIT
@direct SELECT pg_replication_origin_session_reset()
TABLE t
\expect inconclusive 23505
\says
1 part is untested and not accepted (the writes to public.t that passed no gateway
\again
\accept
\expect consistent
\counts undecidable=0
