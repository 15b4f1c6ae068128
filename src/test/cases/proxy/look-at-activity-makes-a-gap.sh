# Beside a deferrable trigger, a client copies pg_stat_activity into a temporary table. Right: that is no code, and makes no gap.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup <<'SQL'
CREATE TABLE ledger (id int, cents int); CREATE TABLE parcel (id int, state text); INSERT INTO parcel VALUES (1, 'new');
CREATE FUNCTION balanced() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF (SELECT sum(cents) FROM ledger) <> 0 THEN RAISE 'unbalanced'; END IF; RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER balanced AFTER INSERT ON ledger INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION balanced();
SQL
cluster; start
trigger q "$GW" -c "CREATE TEMP TABLE slow AS SELECT pid, query FROM pg_stat_activity WHERE query_start < now() - interval '1 hour'"
q "$GW" -c "UPDATE parcel SET state = 'sent'" -c 'TABLE parcel'
stop; unchanged
