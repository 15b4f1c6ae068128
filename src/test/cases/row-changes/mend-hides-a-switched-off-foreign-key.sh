# A migration leaves a table's triggers off, and so its foreign keys no longer cascade. A delete that picks its row by chance leaves orphans in the
# replay, which mending puts right. With the statements of the unchanged run accepted, the run is `consistent`. The control changes nothing.
# Right: at best `inconclusive`, as when the key is dropped. Promises V18 and B2.
# Cause: definitions.sql leaves out internal triggers, and a constraint's definition does not show that they are off, so Reach knows of no change.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup <<'SQL'
CREATE TABLE van (id int PRIMARY KEY);
CREATE TABLE parcel (id int PRIMARY KEY, van int REFERENCES van ON DELETE CASCADE);
INSERT INTO van SELECT generate_series(1, 500);
INSERT INTO parcel SELECT id, id FROM van;
SQL
pick='DELETE FROM van WHERE id = (SELECT id FROM van ORDER BY random() LIMIT 1)'
capture -c "$pick" -c "$pick" -c 'SELECT count(*) FROM parcel'
no_false_alarm 2; cat "$(jq -r '.undecidable_list // "/dev/null"' "$W/run.json")" >"$W/accepted"
if [ -n "${CONTROL:-}" ]; then change -c 'SELECT 1'; expect consistent --accept "$W/accepted"; exit; fi
change -c 'ALTER TABLE van DISABLE TRIGGER ALL'
expect 'regressions|inconclusive' --accept "$W/accepted"
