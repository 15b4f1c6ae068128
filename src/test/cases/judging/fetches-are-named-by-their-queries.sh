# Pairs of statements have one text each, and run other queries: through a declared cursor, a prepared name, or cursors that routines open.
# Right: each of a pair has its own line in the list to accept, and repeats share that line.
. "$CASES_LIB"
servers; setup <<'SQL'
CREATE FUNCTION pair(OUT one refcursor, OUT other refcursor) LANGUAGE plpgsql AS 'BEGIN OPEN one FOR SELECT random(); OPEN other FOR SELECT -random(); END';
CREATE PROCEDURE east() LANGUAGE plpgsql AS $$ DECLARE c refcursor = 'unseen'; BEGIN OPEN c FOR SELECT random(); END $$;
CREATE PROCEDURE west() LANGUAGE plpgsql AS $$ DECLARE c refcursor = 'unseen'; BEGIN OPEN c FOR SELECT random(); END $$;
CREATE FUNCTION east(c refcursor) RETURNS refcursor LANGUAGE plpgsql AS 'BEGIN OPEN c FOR SELECT random(); RETURN c; END';
CREATE FUNCTION west(c refcursor) RETURNS refcursor LANGUAGE plpgsql AS 'BEGIN OPEN c FOR SELECT random(); RETURN c; END';
SQL
for n in 1 2; do
  for side in east west; do
    echo "DECLARE c_$n CURSOR WITH HOLD FOR SELECT random() AS $side; FETCH c_$n; CLOSE c_$n;"
    echo "PREPARE s AS SELECT random() AS $side; EXECUTE s; DEALLOCATE s;"
    echo "BEGIN; CALL $side(); FETCH unseen; COMMIT;"
  done
  echo "BEGIN; SELECT east('r_1'); SELECT west('r_2'); FETCH r_1; FETCH r_2; COMMIT;"
  echo 'BEGIN;'; printf '%s\n' 'SELECT * FROM pair() \gset' 'FETCH :"one"; FETCH :"other"; COMMIT;'
done >"$W/load.sql"
capture -f "$W/load.sql"
no_false_alarm 20
cp "$(jq -r .undecidable_list "$W/run.json")" "$W/all.txt"
[ "$(grep -c ^stmt- "$W/all.txt")" = 10 ] || fail "10 queries have $(grep -c ^stmt- "$W/all.txt") names"
expect consistent --accept "$W/all.txt"
