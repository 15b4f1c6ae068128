-- Ends a command's reading sessions when they block anyone, and when the command has gone.
-- LockGuard.java describes the sessions' names.
DO $$
DECLARE
  command CONSTANT text := current_setting('application_name');
  readers CONSTANT text := command || ' reads %';
  weak CONSTANT text[] := '{AccessShareLock, RowShareLock, RowExclusiveLock}';
  shared_kinds CONSTANT text[] := '{relation, virtualxid, object}';
  yields int := 0;
  began timestamptz;
  looked timestamptz := '-infinity';
  blocking_since timestamptz;
  blockers int[];
  grace interval;
  wanted oid;
BEGIN
  PERFORM set_config('application_name', command || ' guard 0 0', false);
  LOOP
    COMMIT;
    began := clock_timestamp();
    -- Readers hold only weak locks, which no other weak lock waits for. They wait only for the first.
    IF blocking_since IS NOT NULL OR began NOT BETWEEN looked AND looked + '200 ms' OR EXISTS (
      SELECT FROM pg_locks WHERE NOT granted AND mode <> ALL (weak[2:]) AND locktype = ANY (shared_kinds))
    THEN
      looked := began;
      EXIT WHEN NOT EXISTS (SELECT FROM pg_stat_activity WHERE application_name = command || ' waits');
      WITH locks AS MATERIALIZED (
        SELECT pid, database, relation, granted, mode, locktype FROM pg_locks
        WHERE locktype = ANY (shared_kinds) OR NOT granted
      ), waiting AS (
        SELECT pid FROM locks WHERE NOT granted
      ), waits AS MATERIALIZED (
        SELECT relation, unnest(pg_blocking_pids(pid)) AS blocker FROM locks
        WHERE NOT granted AND mode <> ALL (weak) AND locktype = ANY (shared_kinds)
        UNION ALL
        -- A reader that holds a table and is asking for more may come to wait for a client who waits too.
        -- The server could fail that client, or another whose check is due, for a cycle before the next look.
        -- A dump that holds no table yet takes them all faster than that.
        SELECT held.relation, reader.pid FROM locks held JOIN pg_class c ON c.oid = held.relation, pg_stat_activity reader
        WHERE held.granted AND held.mode = 'AccessExclusiveLock' AND relpersistence <> 't' AND held.database = reader.datid
          AND CASE WHEN reader.pid NOT IN (SELECT pid FROM locks WHERE granted AND relation >= 16384 AND pid IS NOT NULL)
              THEN reader.application_name LIKE '% dump' AND held.pid IN (TABLE waiting)
            WHEN held.pid IN (TABLE waiting) THEN reader.wait_event = 'relation' OR reader.query ^@ 'LOCK '
            ELSE reader.wait_event = 'relation' AND EXISTS (
              SELECT FROM waiting JOIN pg_stat_activity USING (pid) WHERE application_name NOT LIKE readers
                AND (query_start > began - current_setting('deadlock_timeout')::interval / 4) IS NOT TRUE) END
        UNION ALL
        -- A client's VACUUM waits for readers without queueing for a lock.
        SELECT relation, other.pid
        FROM pg_stat_activity a JOIN locks own USING (pid) JOIN locks other USING (relation)
        WHERE backend_type = 'client backend' AND wait_event IN ('VacuumTruncate', 'BufferPin', 'BufferCleanup')
          AND own.mode = 'ShareUpdateExclusiveLock'
      )
      SELECT array_agg(DISTINCT pid), max(relation),
        min(split_part(application_name, ' ', 5)::int) * interval '1 ms'
      INTO blockers, wanted, grace
      FROM waits JOIN pg_stat_activity ON pid = blocker WHERE application_name LIKE readers;
      blocking_since := CASE WHEN blockers IS NOT NULL THEN coalesce(blocking_since, began) END;
      -- A reader that waits as well could close a cycle, so it gets no grace.
      IF blockers IS NOT NULL AND (began >= blocking_since + grace OR began < blocking_since OR EXISTS (
        SELECT FROM pg_stat_activity WHERE application_name LIKE readers AND wait_event_type = 'Lock'))
      THEN
        yields := yields + 1;
        PERFORM set_config('application_name',
          format('%s guard %s %s', command, yields, coalesce(wanted, 0)), false);
        PERFORM pg_terminate_backend(pid) FROM unnest(blockers) AS pid;
        blocking_since := NULL;
      END IF;
    END IF;
    -- It takes a tenth of a core at most, until that would make it too slow to act.
    PERFORM pg_sleep(least(0.15, greatest(0.01, 10 * extract(epoch FROM clock_timestamp() - began))));
  END LOOP;
  PERFORM pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name LIKE readers;
END $$
