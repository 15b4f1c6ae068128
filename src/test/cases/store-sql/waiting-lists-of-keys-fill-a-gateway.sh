# 600 sessions each look up 10,000 keys, in a statement of under 64 KiB, while the store's nodes are paused for a few seconds. The gateway has 512 MiB, and
# runs out of heap. Right: the statements wait or get 53200, and the gateway runs. Promises S5, S10.
# With CONTROL=1 nothing is paused, and the sessions take turns.
# Cause: LargeMessage counts tokens only from 64 KiB on. A smaller statement keeps its arguments, their values and its keys uncounted while it waits.
. "$CASES_LIB"
store
heap 512 production-gateway
q "$GW" -c 'CREATE TABLE item (id int PRIMARY KEY)' -c 'INSERT INTO item VALUES (1)' || fail "set-up: no table"
mapfile -t stores < <(r status --json | jq -r '.nodes[] | select(.side == "production" and .role == "store") | .pid')
before_finish() { kill -CONT "${stores[@]}"; }
timeout 150 "$PY" - "$GW" "${CONTROL:-}" "${stores[@]}" <<'PY' || echo "the clients did not finish"
import asyncio, asyncpg, collections, os, signal, sys
lookup = f"SELECT id FROM item WHERE id IN ({','.join(map(str, range(10_000)))})"
def tell_stores(what):
    for pid in sys.argv[3:]:
        os.kill(int(pid), what)
async def ask(session):
    try:
        return await session.execute(lookup)
    except Exception as error:
        return type(error).__name__
async def main():
    sessions = [await asyncpg.connect(sys.argv[1]) for _ in range(600)]
    if sys.argv[2]:
        return [await ask(it) for it in sessions]
    tell_stores(signal.SIGSTOP)
    answers = asyncio.gather(*map(ask, sessions))
    await asyncio.sleep(10)
    tell_stores(signal.SIGCONT)
    return await answers
print(collections.Counter(asyncio.run(main())))
PY
! full=$(grep -laE 'OutOf(Direct)?MemoryError' "$W"/cluster/logs/*) || fail "out of memory: $(basename -a -s .log $full | xargs)"
all_running
