# Class: WRONG-ANSWER
# Right: small tables that one query reads are restored with every value, whoever owns them. One that is locked holds up no other.
. "$CASES_LIB"
servers '-c log_statement=all'
q "$SERVER" -c 'CREATE ROLE clerk'
setup <<'SQL'
CREATE ROLE clerk; CREATE TYPE pair AS (a text, b int[]);
CREATE TABLE odd (id int, r text, c char(3), raw bytea, list text[], p pair, j jsonb, x xml, b boolean, twice int GENERATED ALWAYS AS (2 * id) STORED);
INSERT INTO odd SELECT n, v, left(v, 2), convert_to(v, 'UTF8'), ARRAY[v, NULL], (v, '{1,NULL}')::pair, to_jsonb(v), xmlelement(name a, ltrim(v, E'\b\f\x0b')), n > 3
FROM unnest(ARRAY[NULL, '', ' ', '"', '""', '\', '\\', '\N', '\.', '\"', '"\', '(,)', ')', E'a\tb\nc\r', E'\\\n', E'\b\f\x0b', 'é€', 'NULL']) WITH ORDINALITY AS it (v, n);
CREATE TABLE nulls AS VALUES (NULL), (''); CREATE TABLE empty (id int); CREATE TABLE bare (); INSERT INTO bare DEFAULT VALUES;
SQL
repeat 20 'CREATE TABLE t@ AS SELECT *, @ AS own FROM odd; CREATE TABLE u@ AS TABLE t@; ALTER TABLE u@ OWNER TO clerk' | setup
cluster
start
grep -q 'COPY .* AS piece' "$W/production.log" || fail 'set-up: no tables were copied together'
q "$GW" -c 'TABLE odd' -c 'TABLE nulls' -c 'TABLE t7' -c 'TABLE u20' -c "UPDATE u3 SET r = 'new' WHERE id = 2" >/dev/null

coproc locker { PGAPPNAME=locker q "$DIRECT"; }
echo 'BEGIN; LOCK u5;' >&"${locker[1]}"
await activity "application_name = 'locker' AND query ^@ 'LOCK' AND state = 'idle in transaction'"
stop &
stopping=$!
await activity "application_name ^@ 'reprise ' AND wait_event_type = 'Lock' AND query ^@ 'LOCK ONLY public.u5 IN'"
echo 'ROLLBACK; \q' >&"${locker[1]}"
wait "$stopping" || fail "capture stop: $(tail -1 "$W/stop.log")"
expect consistent
