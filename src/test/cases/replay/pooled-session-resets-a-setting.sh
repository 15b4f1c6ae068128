# Two pooled sessions log in, and then an administrator changes defaults, one of which only a superuser may set. One session has SET its own value.
# In the capture each runs RESET, which leads back to the defaults of its login. Right: `consistent`.
# Promise: B3, T11, V1.
# Cause: a replay gave an older default with SET, so RESET led to today's. Superusers' and custom settings were not compared with their defaults.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; setup <<'SQL'
CREATE TABLE price (n int); INSERT INTO price VALUES (1); CREATE SCHEMA v2; CREATE TABLE v2.price (n int); INSERT INTO v2.price VALUES (2);
CREATE FUNCTION twice() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.n := NEW.n * 2; RETURN NEW; END';
CREATE TRIGGER twice BEFORE INSERT ON price FOR EACH ROW EXECUTE FUNCTION twice();
ALTER DATABASE app SET app.region = 'north';
SQL
clients <<'PY'
run(a, 'ALTER DATABASE app SET search_path = v2, public', 'ALTER DATABASE app SET session_replication_role = replica', "ALTER DATABASE app SET app.region = 'south'")
run(b, 'SET search_path = v2')
start()
run(a, "SELECT current_setting('app.region')", 'INSERT INTO price VALUES (5)', 'DISCARD ALL', 'SELECT sum(n) FROM price')
run(b, 'SELECT sum(n) FROM price', 'RESET search_path', 'SELECT sum(n) FROM price')
PY
expect consistent
