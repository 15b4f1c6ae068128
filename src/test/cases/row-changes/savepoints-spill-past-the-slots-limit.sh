# Class: HARM
# Right: the slot goes within a second of taking more than its limit of production's disk (PW4; postgres-row-changes.md, "The slot").
# Takes: plain use: a load whose loop has an EXCEPTION handler. The settings here only scale it down.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=64MB -c logical_decoding_work_mem=8MB'
setup -c 'CREATE TABLE parcel (id int PRIMARY KEY)'
cluster; start
finds "$DIRECT" pg_replication_slots || fail "set-up: there is no slot"
export FILES=$W/production/pg_replslot
sessions "$GW" <<'PY' || exit
import os, subprocess
handler = "" if os.environ.get("CONTROL") else "EXCEPTION WHEN unique_violation THEN NULL;"
direct = psycopg.connect(os.environ["DIRECT"], autocommit=True)
behind = "SELECT pg_current_wal_lsn() - sent_lsn > 65536, spill_bytes >> 20 FROM pg_stat_replication, pg_stat_replication_slots"
a.execute("BEGIN")
a.execute(f"DO $$ BEGIN FOR i IN 1..50000 LOOP BEGIN INSERT INTO parcel VALUES (i); {handler} END; END LOOP; END $$")
a.execute("INSERT INTO parcel SELECT generate_series(50001, 80000)")
for _ in range(60):
    time.sleep(1)
    if not any(late for late, _ in direct.execute(behind)):
        break
taken = int(subprocess.run(["du", "-sm", os.environ["FILES"]], capture_output=True).stdout.split()[0])
files = sum(len(names) for _, _, names in os.walk(os.environ["FILES"]))
time.sleep(5)
slot = direct.execute(behind).fetchone()
if slot and taken > 128:
    sys.exit(f"with a limit of 64 MB, the slot keeps {taken} MB of production's disk in {files} files, and its guard counts {slot[1]} MB")
PY
