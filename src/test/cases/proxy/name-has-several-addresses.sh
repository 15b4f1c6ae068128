# Production's name first has an address at which nothing listens, and later only that one.
# Right: as with libpq, a client reaches the address that answers, and its cancel reaches its own server.
. "$CASES_LIB"
servers
printf '127.0.0.1 orders.test\n' >"$W/hosts"
export REPRISE_JAVA_OPTIONS=-Djdk.net.hosts.file=$W/hosts REPRISE_NODE_JAVA_OPTIONS=-Djdk.net.hosts.file=$W/hosts
first_up --production "${DIRECT/127.0.0.1/orders.test}?sslmode=disable"
printf '127.0.0.2 orders.test\n127.0.0.1 orders.test\n' >"$W/hosts"
HOSTS=$W/hosts sessions "$GW" <<'PY'
import os, pathlib
from _wait import waits
def cancel():
    waits(a, "PgSleep")
    pathlib.Path(os.environ["HOSTS"]).write_text("127.0.0.2 orders.test\n")
    a.connection.cancel()
threading.Thread(target=cancel).start()
try:
    a.execute("SELECT pg_sleep(60)")
    sys.exit("the cancel was lost")
except psycopg.errors.QueryCanceled:
    pass
PY
