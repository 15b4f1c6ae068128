-- Runs while the WAL sender does, and ends it once its slot has too much log or too many spill files.
DO $$
DECLARE
  sender CONSTANT int := current_setting('reprise.sender');
  most CONSTANT bigint := least(pg_size_bytes(current_setting('max_slot_wal_keep_size')),
    4 * pg_size_bytes(current_setting('max_wal_size')));
  complaint text := '';
  slot record;
  -- The server counts all bytes ever spilled. Of those, `freed` are known to be gone. So are
  -- `spilled`, once the `writers` of that moment have ended, and the stream has passed `their_end`.
  freed bigint := 0;
  spilled bigint := 0;
  writers xid[];
  running xid[];
  their_end pg_lsn;
BEGIN
  WHILE EXISTS (SELECT FROM pg_stat_get_wal_senders() WHERE pid = sender) LOOP
    SELECT restart_lsn, confirmed_flush_lsn, spill_bytes INTO slot
    FROM pg_replication_slots LEFT JOIN pg_stat_replication_slots USING (slot_name)
    WHERE active_pid = sender;
    IF slot.confirmed_flush_lsn >= their_end THEN
      freed := spilled;
      their_end := NULL;
    END IF;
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
    complaint := CASE
      WHEN complaint <> '' THEN complaint
      WHEN pg_current_wal_lsn() - slot.restart_lsn > most
        THEN format('the slot held back more than %s of log', pg_size_pretty(most))
      WHEN slot.spill_bytes - freed > most
        THEN format('the slot spilled more than %s to the server''s disk', pg_size_pretty(most))
      ELSE '' END;
    -- One signal is not enough: the sender then blocks while it tells a client that does not read.
    PERFORM pg_terminate_backend(pid) FROM pg_stat_get_wal_senders()
    WHERE pid = sender AND complaint <> '';
    PERFORM pg_sleep(0.1);
    COMMIT;
  END LOOP;
  PERFORM set_config('reprise.complaint', complaint, false);
END $$
