# Clients set and read passwords through SQL that is put together as it runs. They are in the capture, and `explain` prints them.
# Right: a capture holds none, and the rows and arguments of other dynamic SQL are kept. Promise E7.
# Cause: a gateway looked for commands and catalogs only where a statement or routine spells them out.
. "$CASES_LIB"
servers
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE clerk'; done
setup <<'SQL'
CREATE FOREIGN DATA WRAPPER nowhere;
CREATE SERVER other FOREIGN DATA WRAPPER nowhere;
CREATE USER MAPPING FOR PUBLIC SERVER other OPTIONS (password 'secret-of-mapping');
CREATE TABLE notes (note text); INSERT INTO notes VALUES ('own-row');
CREATE FUNCTION run(command text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE command; END $$;
CREATE FUNCTION ask(query text) RETURNS SETOF text LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY EXECUTE query; END $$;
CREATE FUNCTION dump(name text) RETURNS SETOF text LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY EXECUTE format('SELECT t::text FROM %I t', name); END $$;
CREATE FUNCTION reset(kind text, name text, word text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('ALTER %s %I PASSWORD %L', kind, name, word); END $$;
CREATE FUNCTION reset_by_run(word text) RETURNS void LANGUAGE sql AS $$ SELECT run('ALTER ROLE clerk PASSWORD ' || quote_literal(word)) $$;
CREATE FUNCTION remap(word text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('ALTER FOREIGN DATA WRAPPER nowhere OPTIONS (password %L)', word); END $$;
SQL
cluster; start
sessions "$GW" <<'PY' || fail "set-up: the client failed"
a.execute("SELECT dump('notes'), ask('SELECT ''own-argument''')")
a.execute("SELECT dump(%s)", ["pg_user_mappings"])
a.execute("SELECT dump('pg_user' || '_mappings')")
a.execute("SELECT ask(%s)", ["SELECT option_value FROM pg_user_mapping, pg_options_to_table(umoptions)"])
a.execute("SELECT query_to_xml('SELECT umoptions FROM pg_user' || '_mappings', true, true, '')")
a.execute("SELECT run('ALTER ROLE clerk PASSWORD ''secret-of-string''')")
a.execute("SELECT run(%s)", ["ALTER ROLE clerk PASSWORD 'secret-of-parameter'"])
a.execute("SELECT run(format('ALTER ROLE clerk PASSWORD %%L', %s::text))", ["secret-of-format"])
a.execute("SELECT run('ALTER ROLE clerk PASSWORD ' || quote_literal('secret-of-sum'))")
a.execute("SELECT reset('ROLE', 'clerk', 'secret-of-kind')")
a.execute("SELECT reset_by_run('secret-of-caller')")
a.execute("SELECT remap('secret-of-wrapper')")
a.execute("DO $$ BEGIN EXECUTE 'ALTER ' || 'ROLE clerk PASSWORD ' || quote_literal('secret-of-block'); END $$")
PY
stop
expect 'consistent|inconclusive'
# The beginnings and ends of sessions have numbers too.
seq "$(r capture show c --json | jq '.requests + 2 * .sessions')" | xargs -n1 -P4 "$REPRISE" explain --json "$(jq -r .run "$W/run.json")" >"$W/explained" 2>&1
grep -q own-row "$W/explained" && grep -q own-argument "$W/explained" || fail "the application's own values are not in the capture"
! grep -q secret-of "$W/explained" || fail "the capture holds $(grep -o 'secret-of-[a-z]*' "$W/explained" | sort | uniq -c | xargs)"
jq -e '.mismatches == 0 and .final_state != null' "$W/run.json" >/dev/null || fail "$(jq -r .reason "$W/run.json")"
