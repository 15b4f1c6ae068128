# A job deletes a row, bypassing the gateways, and its foreign key deletes the children. A migration leaves that table's triggers off, so the job would leave
# orphans. The run is `consistent`, with nothing accepted. The control changes nothing.
# Right: at best `inconclusive`, as after any other change to definitions. Promises V18 and B2.
# Cause: definitions.sql leaves out internal triggers, and a constraint's definition does not show that they are off, so Reach knows of no change.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup <<'SQL'
CREATE TABLE van (id int PRIMARY KEY);
CREATE TABLE parcel (id int PRIMARY KEY, van int REFERENCES van ON DELETE CASCADE);
INSERT INTO van VALUES (1), (2);
INSERT INTO parcel SELECT id, id FROM van;
SQL
cluster; start; q "$DIRECT" -c 'DELETE FROM van WHERE id = 1'; q "$GW" -c 'SELECT * FROM parcel' >/dev/null; stop
if [ -n "${CONTROL:-}" ]; then change -c 'SELECT 1'; expect consistent; exit; fi
change -c 'ALTER TABLE van DISABLE TRIGGER ALL'
expect 'regressions|inconclusive'
