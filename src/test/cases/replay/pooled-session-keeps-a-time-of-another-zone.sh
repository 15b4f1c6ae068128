# A pooled session takes each user's time zone. The server reads a time's literal once, when the session first runs a PL/pgSQL function or
# prepares a statement, and keeps that value under later zones. If that was before the capture, the replay reads it in the session's zone
# of the moment: `regressions` on an unchanged server. The control keeps one zone throughout.
# Right: no mismatch. Promises B3 and V1.
# Cause: Terms.asTime doubts only relative times, and a session's state has its settings of now, not those under which its code was parsed.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers
setup <<'SQL'
CREATE TABLE parcel (id int PRIMARY KEY, sent timestamptz);
INSERT INTO parcel VALUES (1, '2023-12-31 20:00+00'), (2, '2024-01-02 00:00+00');
CREATE FUNCTION this_year() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM parcel WHERE sent >= '2024-01-01'); END $$;
SQL
clients <<'PY'
def serve(zone):
    run(a, f"SET TIME ZONE '{zone}'", 'SELECT this_year()')
    a.execute("SELECT id FROM parcel WHERE sent >= '2024-01-01' ORDER BY id", prepare=True)
a.connection.prepare_threshold = 5
serve('Asia/Tokyo' if TRIGGER else 'UTC')
start()
serve('UTC')
PY
no_false_alarm 2
