# Before the cut, updates set GENERATED ALWAYS identities to their defaults, with and without a key. Another changes nothing in a table
# whose only other column is unique.
# Right: consistent, as the whole replay is (the control). Promises L1 and L7.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup <<'SQL'
CREATE TABLE keyless (id int GENERATED ALWAYS AS IDENTITY, n int UNIQUE);
ALTER TABLE keyless REPLICA IDENTITY FULL;
CREATE TABLE wide (id int GENERATED ALWAYS AS IDENTITY, n int, note text);
ALTER TABLE wide REPLICA IDENTITY FULL, ALTER note SET STORAGE EXTERNAL;
CREATE TABLE keyed (LIKE wide INCLUDING ALL, PRIMARY KEY (n));
CREATE TABLE numbered (LIKE wide INCLUDING ALL, PRIMARY KEY (id));
CREATE TABLE marker ();
INSERT INTO keyless (n) VALUES (1), (2);
INSERT INTO wide (n, note) VALUES (1, repeat('x', 9000));
INSERT INTO keyed (n, note) SELECT n, note FROM wide;
INSERT INTO numbered (n, note) SELECT n, note FROM wide;
SQL
capture <<'SQL'
UPDATE keyless SET id = DEFAULT WHERE n = 1;
UPDATE keyless SET n = n WHERE n = 2;
UPDATE wide SET id = DEFAULT WHERE n = 1;
UPDATE keyed SET id = DEFAULT WHERE n = 1;
UPDATE numbered SET id = DEFAULT WHERE n = 1;
TABLE marker;
TABLE keyless;
SELECT id, n, md5(note) FROM (TABLE wide UNION ALL TABLE keyed UNION ALL TABLE numbered) AS every;
UPDATE keyless SET id = 9;
SQL
cut=$(r capture export c 2>/dev/null | grep -n marker | head -1 | cut -d: -f1)
[ -n "$cut" ] || fail "set-up: no marker"
from=(--from "$cut")
[ -z "${CONTROL:-}" ] || from=()
expect consistent "${from[@]}"
