-- Each reason why a slot could harm the server, or cannot be made, with its fix.
-- It takes the slot's name, which its spares' begin with, and its sender's application_name.
SELECT why, fix FROM (VALUES
  (current_setting('server_version_num')::int < 140000,
    'before version 14, the server does not tell how much a slot spills to its disk', 'upgrade production'),
  (current_setting('server_encoding') <> 'UTF8', 'the database''s encoding is not UTF8',
    'send every writer through the gateways'),
  (current_setting('synchronous_standby_names') ~* '\*|reprise',
    'synchronous_standby_names would make commits wait for Reprise', 'list the standbys there by name'),
  -- Beside Reprise's own, a backup takes one slot and two senders.
  (current_setting('max_replication_slots')::int < 2 + (
      SELECT count(*) FROM pg_replication_slots WHERE NOT slot_name ^@ ? AND slot_name !~ '^pg_basebackup_'),
    'a slot would leave none of max_replication_slots for a backup', 'raise max_replication_slots, and restart'),
  (current_setting('max_wal_senders')::int < 3 + (
      SELECT count(*) FROM pg_stat_replication WHERE application_name NOT IN (?, 'pg_basebackup')),
    'a slot would leave fewer than two of max_wal_senders for a backup', 'raise max_wal_senders, and restart')
) AS reasons (holds, why, fix) WHERE holds
