-- Ends a WAL sender once its slot has too much log or too many spill files. Keeps a spare copy of the
-- slot, and ends once no sender has come for that in 45 s. It sends nothing, so it outlives its client.
DO $$
DECLARE
  sender int := current_setting('reprise.sender');
  original CONSTANT text := current_setting('reprise.slot');
  own_name CONSTANT text := current_setting('application_name');
  spare text;
  copies int := 0;
  copied text;
  -- Rounds are counted, since the clock may jump.
  rounds_unread int := 0;
  most CONSTANT bigint := :limit;
  complaint text := '';
  slot record;
  -- The server counts all bytes ever spilled. Of those, `freed` are known to be gone. So are
  -- `spilled`, once the `writers` of that moment have ended, and the stream has passed `their_end`.
  freed bigint := current_setting('reprise.freed');
  spilled bigint := freed;
  writers xid[];
  running xid[];
  their_end pg_lsn;
BEGIN
  LOOP
    -- Each subtransaction spills to a file of its own, which takes a whole block.
    SELECT active_pid, restart_lsn, catalog_xmin, confirmed_flush_lsn,
      spill_bytes + 4096 * spill_txns AS spill_bytes INTO slot
    FROM pg_replication_slots LEFT JOIN pg_stat_replication_slots USING (slot_name)
    WHERE slot_name = original;
    IF slot.active_pid <> sender OR slot.spill_bytes < spilled THEN
      SELECT slot.active_pid, 0, 0, NULL INTO sender, freed, spilled, their_end;
    END IF;
    IF slot.active_pid IS NOT NULL THEN
      rounds_unread := 0;
    ELSIF NOT EXISTS (SELECT FROM pg_stat_get_wal_senders() WHERE pid = sender) THEN
      rounds_unread := rounds_unread + 1;
      IF rounds_unread > 450 THEN
        complaint := 'no gateway read the slot for 45 s';
      END IF;
      EXIT WHEN spare IS NULL OR EXISTS (SELECT FROM pg_stat_activity
        WHERE application_name = own_name || ' off' AND usename = session_user);
    END IF;
    IF slot.confirmed_flush_lsn >= their_end THEN
      freed := spilled;
      their_end := NULL;
    END IF;
    -- The reader notes it, for a guard that must take this one's place.
    PERFORM set_config('application_name', concat_ws(' ', own_name, nullif(freed, 0)), false);
    IF slot.spill_bytes > freed AND their_end IS NULL THEN
      running := ARRAY(
        SELECT backend_xid FROM pg_stat_activity WHERE datname = current_database()
        UNION ALL SELECT transaction FROM pg_prepared_xacts WHERE database = current_database());
      IF spilled = freed THEN
        spilled := slot.spill_bytes;
        writers := running;
      END IF;
      their_end := CASE WHEN NOT writers && running THEN pg_current_wal_lsn() END;
    END IF;
    -- A smart shutdown tells no session, and would wait for this one and for those of a paused gateway.
    IF has_function_privilege('pg_read_binary_file(text, bigint, bigint)', 'EXECUTE') THEN
      IF position('\x0a73746f7070696e67'::bytea IN pg_read_binary_file('postmaster.pid', 0, 8192)) > 0 -- A line with "stopping".
        AND NOT EXISTS (SELECT FROM pg_stat_activity WHERE pid <> pg_backend_pid() AND usesysid IS NOT NULL AND datid IS NOT NULL
          AND NOT (usename = session_user AND application_name ^@ 'reprise'))
      THEN
        complaint := 'the server was shut down';
        PERFORM pg_terminate_backend(pid) FROM pg_stat_activity
        WHERE usename = session_user AND application_name ^@ 'reprise' AND state = 'idle';
      END IF;
    END IF;
    complaint := CASE
      WHEN complaint <> '' THEN complaint
      WHEN pg_current_wal_lsn() - slot.restart_lsn > most
        THEN format('the slot held back more than %s of log', pg_size_pretty(most))
      WHEN slot.spill_bytes - freed > most
        THEN format('the slot spilled more than %s to the server''s disk', pg_size_pretty(most))
      ELSE '' END;
    IF complaint <> '' OR NOT (:room) THEN
      PERFORM pg_drop_replication_slot(spare);
      SELECT NULL, NULL INTO spare, copied;
    ELSIF slot.confirmed_flush_lsn IS NOT NULL AND copied IS DISTINCT FROM (slot.restart_lsn, slot.catalog_xmin)::text THEN
      -- So the spare holds back nothing that the slot does not.
      BEGIN
        copies := copies + 1;
        PERFORM pg_copy_logical_replication_slot(original, concat_ws('_', original, pg_backend_pid(), copies), true);
        PERFORM pg_drop_replication_slot(spare);
        spare := concat_ws('_', original, pg_backend_pid(), copies);
        copied := (slot.restart_lsn, slot.catalog_xmin)::text;
      EXCEPTION WHEN undefined_object THEN
        NULL; -- Its sender has just ended.
      END;
    END IF;
    PERFORM pg_terminate_backend(active_pid) FROM pg_replication_slots
    WHERE complaint <> '' AND slot_name ^@ (original || '_');
    -- The spares have gone first, or a checkpoint that waits for the sender would end this loop next.
    -- One signal is not enough: the sender then blocks while it tells a client that does not read.
    PERFORM pg_terminate_backend(pid) FROM pg_stat_get_wal_senders()
    WHERE pid = sender AND complaint <> '';
    PERFORM pg_sleep(0.1);
    COMMIT;
  END LOOP;
  PERFORM pg_drop_replication_slot(spare);
  PERFORM set_config('reprise.complaint', complaint, false);
  -- Its client may stand still.
  PERFORM set_config('idle_session_timeout', '5s', false);
END $$
