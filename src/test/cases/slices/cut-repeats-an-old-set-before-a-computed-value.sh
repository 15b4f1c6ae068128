# A session changes its search path, computes a setting, and then replaces a text search configuration that the old path had found.
# Right: a stretch after that is `consistent`, as in the whole replay (the control). Promises L1 and L7.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup <<'SQL'
CREATE TABLE marker ();
CREATE SCHEMA north; CREATE TEXT SEARCH CONFIGURATION north.words (COPY = english);
CREATE SCHEMA south; CREATE TEXT SEARCH CONFIGURATION south.words (COPY = german);
SQL
capture <<'SQL'
SET search_path = north, public;
SET default_text_search_config = words;
SELECT to_tsvector('running');
SET search_path = south, public;
SELECT set_config('app.tenant', lower('South'), false);
SET default_text_search_config = words;
TABLE marker;
SELECT to_tsvector('running');
SQL
cut=$(r capture export c 2>/dev/null | grep -an marker | head -1 | cut -d: -f1)
[ -n "$cut" ] || fail "set-up: no marker"
from=(--from "$cut")
[ -z "${CONTROL:-}" ] || from=()
expect consistent "${from[@]}"
