# Views that need citext's schema on the search path alternate with others. That schema's name is not ASCII, and the database is in LATIN1.
# Right: they are restored as they are, by far fewer programs than there are views.
. "$CASES_LIB"
servers
q "${DIRECT%/*}/postgres" -c 'DROP DATABASE app' -c "CREATE DATABASE app ENCODING LATIN1 TEMPLATE template0"
export PGCLIENTENCODING=UTF8
setup -c 'CREATE SCHEMA "bücher"; CREATE EXTENSION citext SCHEMA "bücher"' -c "CREATE TABLE users (email \"bücher\".citext); INSERT INTO users VALUES ('Ann')"
{ echo 'SET search_path = public, "bücher";'
  repeat "${VIEWS:-100}" "CREATE VIEW v@a AS SELECT email IS DISTINCT FROM 'ANN' AS other FROM users; CREATE VIEW v@b AS TABLE users"; } | setup
unset PGCLIENTENCODING
mkdir "$W/bin"
printf '#!/bin/sh\necho >>%s\nexec %s "$@"\n' "$W/programs" "$(command -v pg_restore)" >"$W/bin/pg_restore"; chmod +x "$W/bin/pg_restore"
PATH=$W/bin:$PATH
capture -c 'TABLE v1a' -c 'TABLE v99a'
expect consistent
[ "$(wc -l <"$W/programs")" -lt 100 ] || fail "pg_restore ran $(wc -l <"$W/programs") times"
