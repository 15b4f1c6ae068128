# `replay --no-restore` is paused just before its first request, and `replay --resume` takes the run over. The first wakes after the second has
# checked the base, and replays some writes. The second then runs them all again: regressions on an unchanged server.
# Right: each write takes effect once, and there is no regression. In the control the first command is killed. Promises B3, B8, R1, R2 and R12.
# Cause: Gate.fence ignores the claim of a run that has not joined yet, so the old command's join is accepted. Gate.obey then lets the new one
# join with attempt 1 again, on the same database.
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)'
capture -c 'UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n' -c 'SELECT pg_sleep(2)' -c 'SELECT n FROM t WHERE id = 1'
r restore c >"$W/restore.log" 2>&1 || fail "restore: $(tail -1 "$W/restore.log")"
database=${SERVER%/*}/$(q "$SERVER" -c "SELECT datname FROM pg_database WHERE datname LIKE 'reprise_c_%'")
"$PY" - "$database" "$W" <<'PY'
import json, os, psycopg, signal, subprocess, sys, time
test, folder, commands = psycopg.connect(sys.argv[1], autocommit=True, prepare_threshold=None), sys.argv[2], []
def value(sql):
    try:
        return test.execute(sql).fetchone()[0]
    except psycopg.errors.UndefinedTable:
        return None
def paused_after_its_check(*options):
    """A command fills reprise.begun right after it has checked the base."""
    mark = "SELECT max(xmin::text) FROM reprise.begun"
    before = value(mark)
    command = subprocess.Popen([os.environ["REPRISE"], "replay", "c", "--json", *options], stdout=subprocess.PIPE, stderr=open(f"{folder}/{len(commands)}.log", "w"))
    commands.append(command)
    while value(mark) in (None, before):
        assert command.poll() is None, "set-up: a replay ended early"
    command.send_signal(signal.SIGSTOP)
    return command
try:
    old = paused_after_its_check("--no-restore", "--speed", "max")
    new = paused_after_its_check("--resume")
    old.send_signal(signal.SIGKILL if os.environ.get("CONTROL") else signal.SIGCONT)
    while old.poll() is None and value("SELECT n FROM t") == 0 and "taken over" not in open(folder + "/0.log").read():
        time.sleep(0.01)
    new.send_signal(signal.SIGCONT)
    verdict = json.loads(new.communicate(timeout=120)[0]).get("verdict")
finally:
    for command in commands:
        command.kill()
times = value("SELECT n FROM t")
if (verdict, times) != ("consistent", 1):
    sys.exit(f"the write took effect {times} times, and the verdict is {verdict}")
PY
