# Class: HARM
# Right: clients that send large parameters at the same time get their answers, and nobody is cut off (PP2: "at any size"; docs/operations.md allows messages of 1 GiB).
# Takes: plain use: a few uploads of 40 MB at once, at the smallest heap that `up` gives a gateway. No capture is needed.
. "$CASES_LIB"
servers; cluster; heap "${HEAP:-512}" production-gateway
"$PY" - "$GW" "${CLIENTS:-24}" "${CONTROL:-}" <<'PY' || exit 1
import psycopg2, struct, sys
from _wire import SYNC, Wire, execute, message, parse, simple
url, clients, one_by_one = sys.argv[1], int(sys.argv[2]), sys.argv[3]
size = 40_000_000
upload = parse("", "SELECT length($1::bytea)") + message(b"B", struct.pack("!HHHHI", 0, 1, 1, 1, size) + bytes(size + 2))
bystander, *senders = (Wire(psycopg2.connect(url, sslmode="disable")) for _ in range(clients + 1))
try:
    # No upload ends before all are under way.
    for sender in [] if one_by_one else senders:
        sender.socket.sendall(upload[:-1])
    for sender in senders:
        heard = sender.say(upload if one_by_one else upload[-1:], execute(""), SYNC)
        assert f"D:{size} " in heard, heard
    assert "D:1 " in bystander.say(simple("SELECT 1"))
except (OSError, struct.error) as error:
    sys.exit(f"a client was cut off amid {clients} uploads of 40 MB: {error}")
PY
all_running
