-- Why the named slot could harm the server, or cannot be made. Empty if nothing speaks against it.
WITH slot AS (
  SELECT pg_current_wal_lsn() - restart_lsn AS retained FROM pg_replication_slots WHERE slot_name = ?
), limits AS (
  SELECT pg_size_bytes(current_setting('max_slot_wal_keep_size')) AS kept,
    4 * pg_size_bytes(current_setting('max_wal_size')) AS usual,
    EXISTS (TABLE slot) AS made
)
SELECT CASE
  WHEN kept < 0 THEN 'max_slot_wal_keep_size sets no limit, so a slot could fill the disk'
  WHEN current_setting('synchronous_standby_names') ~* '\*|reprise'
    THEN 'synchronous_standby_names would make commits wait for Reprise'
  WHEN (TABLE slot) > least(kept, usual)
    THEN 'the slot held back more than ' || pg_size_pretty(least(kept, usual)) || ' of log'
  WHEN made THEN ''
  WHEN current_setting('server_encoding') <> 'UTF8' THEN 'the database''s encoding is not UTF8'
  -- One of each stays free for a standby or a backup.
  WHEN current_setting('max_replication_slots')::int - (SELECT count(*) FROM pg_replication_slots) < 2
    THEN 'fewer than two of max_replication_slots are free'
  WHEN current_setting('max_wal_senders')::int - (SELECT count(*) FROM pg_stat_replication) < 2
    THEN 'fewer than two of max_wal_senders are free'
  ELSE '' END
FROM limits
