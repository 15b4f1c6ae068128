-- Why a slot could harm the server, or cannot be made. Empty if nothing speaks against it.
-- It takes the slot's name, and its sender's application_name.
SELECT CASE
  WHEN current_setting('server_version_num')::int < 140000
    THEN 'before version 14, the server does not tell how much a slot spills to its disk'
  WHEN current_setting('server_encoding') <> 'UTF8' THEN 'the database''s encoding is not UTF8'
  WHEN current_setting('max_slot_wal_keep_size') = '-1'
    THEN 'max_slot_wal_keep_size sets no limit, so a slot could fill the disk'
  WHEN current_setting('synchronous_standby_names') ~* '\*|reprise'
    THEN 'synchronous_standby_names would make commits wait for Reprise'
  -- Beside Reprise's own, a backup takes one slot and two senders.
  WHEN current_setting('max_replication_slots')::int < 2 + (
    SELECT count(*) FROM pg_replication_slots
    WHERE slot_name <> ? AND slot_name !~ '^pg_basebackup_')
    THEN 'a slot would leave none of max_replication_slots for a backup'
  WHEN current_setting('max_wal_senders')::int < 3 + (
    SELECT count(*) FROM pg_stat_replication WHERE application_name NOT IN (?, 'pg_basebackup'))
    THEN 'a slot would leave fewer than two of max_wal_senders for a backup'
  ELSE '' END
