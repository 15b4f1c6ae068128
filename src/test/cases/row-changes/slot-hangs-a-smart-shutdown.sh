# Class: HARM
# Right: the slot holds up nobody, and delays a shutdown by 6 s at most (PW2, PW3; postgres-row-changes.md, "The slot"). With no client left, a smart shutdown ends at once.
# Takes: plain use: SIGTERM to the postmaster, or `pg_ctl stop -m smart`, during a capture with row changes.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
cluster
r capture start c ${CONTROL:+--no-row-changes} >"$W/start.log" 2>&1 || fail "set-up: $(tail -1 "$W/start.log")"
postmaster=$(head -1 "$W/production/postmaster.pid")
before_finish() { pg "$OLD/pg_ctl" -s -D "$W/production" -m fast stop; start_server "$OLD" production "$PP"; }
pg "$OLD/pg_ctl" -s -D "$W/production" -m smart -t 75 stop 2>/dev/null ||
  fail "production has no client, and has turned all away for 75 s. It waits for: $(ps -o args= --ppid "$postmaster" | grep 127.0.0.1 | paste -sd';')"
