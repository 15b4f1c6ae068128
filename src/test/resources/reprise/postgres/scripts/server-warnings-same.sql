-- Warnings about a statement's text, its running and its transaction, in each protocol.
\schema
CREATE FUNCTION fine() RETURNS int LANGUAGE plpgsql AS $$ BEGIN PERFORM '2020-01-02'::timestamp(7); RETURN 1; END $$;
\clients 1 7
SELECT '2020-01-02'::timestamp(7)::text, fine()
SELECT pg_advisory_unlock(7)
COMMIT
SET LOCAL work_mem = '1MB'
\clients 1 2 preferQueryMode=simple
SELECT '2020-01-02'::timestamp(7)::text, fine(); SELECT 1
SELECT pg_advisory_unlock(7), current_timestamp(2), localtime(1), current_timestamp, current_user, localtimestamp(7)
COMMIT
\expect consistent
