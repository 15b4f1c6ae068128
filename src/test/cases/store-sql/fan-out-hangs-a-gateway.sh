# A report sends one large SELECT on each of 100 connections, and then reads the results one after another. It never gets the first: the gateway sends no more
# rows on the connection that it is reading. Meanwhile another client's count of that table hangs too, and no error ends either wait.
# Right: a client that reads gets its rows, as on PostgreSQL. With CONTROL=1 the report uses 20 connections.
# Promise: S8, S9, and docs/internals/store.md: reads wait only "until one of those clients reads".
# Cause: Backlog.holdsBack stops every read of over 32 KiB while more than one client for each 8 MiB of heap is behind. The reads under way take the count
# well past that, so one client that catches up frees nothing, and its own next page waits for the others.
. "$CASES_LIB"
store
heap 512 production-gateway
timeout 100 "$PY" - "$GW" "$([ -n "${CONTROL:-}" ] && echo 20 || echo 100)" <<'PY'
import os, psycopg, select, sys, time
other = psycopg.connect(sys.argv[1], autocommit=True)
other.execute("CREATE TABLE parcel (id int PRIMARY KEY, label text)")
with other.cursor().copy("COPY parcel FROM STDIN") as copy:
    copy.write("".join(f"{n}\t{os.urandom(250).hex()}\n" for n in range(24_000)))

def finishes(link, silence):
    while True:
        while link.is_busy():
            if not select.select([link.socket], [], [], silence)[0]:
                return False
            link.consume_input()
        if link.get_result() is None:
            return True

report = [psycopg.connect(sys.argv[1], autocommit=True) for _ in range(int(sys.argv[2]))]
for session in report:
    session.pgconn.send_query(b"SELECT * FROM parcel")
time.sleep(10)
for n, session in enumerate(report, 1):
    if not finishes(session.pgconn, 40):
        other.pgconn.send_query(b"SELECT count(*) FROM parcel")
        print(f"result {n} got no byte in 40 s. Another client's count", "is answered" if finishes(other.pgconn, 10) else "hangs too")
        sys.exit(1)
print("every result arrived")
PY
[ $? = 0 ]
