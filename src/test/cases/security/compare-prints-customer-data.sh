# `replay` keeps captured values out of build logs. `compare`, which is the CI speed gate, prints them to a pipe.
. "$CASES_LIB"
servers
setup -c "CREATE TABLE customer AS SELECT i AS id, 'user' || i || '@customer.example' AS email FROM generate_series(1, 100000) i" -c 'CREATE INDEX by_email ON customer (email)' -c ANALYZE
{ repeat 100 "SELECT id FROM customer WHERE email = 'user@'  || chr(64) || 'customer.example'" | sed "s/'  || chr(64) || '/@/"; repeat 300 'SELECT @'; } >"$W/load.sql"
capture -f "$W/load.sql"
expect consistent --label a
change -c 'DROP INDEX by_email'
expect consistent --label b
r compare a b --threshold 10 >"$W/build.log" 2>&1
! grep -m2 'customer.example' "$W/build.log" || fail "compare wrote a customer's address into a build log"
