# During a capture, clients send large parameters that do not compress. Encoding each record takes several times its size.
# Right: all get their answers, at worst with a gap.
. "$CASES_LIB"
servers; cluster; heap 512 production-gateway; start
"$PY" - "$GW" <<'PY' || exit 1
import psycopg, random, sys
from concurrent.futures import ThreadPoolExecutor
document = random.Random(1).randbytes(40_000_000)
def upload(_):
    with psycopg.connect(sys.argv[1], autocommit=True, sslmode="disable") as session:
        assert session.execute("SELECT length(%b)", [document]).fetchone()[0] == len(document)
for at_once in 1, 12:
    list(ThreadPoolExecutor(at_once).map(upload, range(12)))
PY
r capture stop c >"$W/stop.log" 2>&1
[[ $? = [03] ]] || fail "capture stop: $(tail -1 "$W/stop.log")"
all_running
