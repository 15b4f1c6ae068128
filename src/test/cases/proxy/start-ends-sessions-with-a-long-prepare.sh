# Class: HARM
# Right: capture start leaves production's sessions connected (PP2, PP3).
# Takes: plain use: a pool that sends its PREPAREs as one script of over 50 kB when it connects.
. "$CASES_LIB"
servers; setup -c 'CREATE TABLE orders (id int PRIMARY KEY, customer int, total numeric, note text)'; cluster
"$PY" - "$GW" "$([ -n "${CONTROL:-}" ] && echo 100 || echo 600)" <<'PY'
import os, psycopg2, subprocess, sys
script = "\n".join(f"PREPARE find_{i} (int) AS SELECT id, customer, total, note FROM orders WHERE id = $1 AND customer = {i};" for i in range(int(sys.argv[2])))
pool = [psycopg2.connect(sys.argv[1]) for _ in range(10)]
for session in pool:
    session.autocommit = True
    session.cursor().execute(script)
if subprocess.run([os.environ["REPRISE"], "capture", "start", "c"], capture_output=True).returncode not in (0, 3):
    sys.exit("set-up: the start failed")
lost = 0
for session in pool:
    try:
        session.cursor().execute("EXECUTE find_1 (1)")
    except psycopg2.Error:
        lost += 1
sys.exit(f"capture start cut off {lost} of {len(pool)} idle sessions, whose PREPAREs had come in a query of {len(script)} bytes" if lost else 0)
PY
