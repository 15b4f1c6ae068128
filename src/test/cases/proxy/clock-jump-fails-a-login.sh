# The clock of the machine that runs `restore` jumps ahead at each reading, and the command cannot log in to PostgreSQL.
# Right: it restores, and the replay is `consistent`. Promise: "a jump of the wall clock" in guarantees.md. CONTROL=1 leaves the clock alone.
# Cause: Java's default socket times its connect by the wall clock.
. "$CASES_LIB"
servers
faketime=$(find /usr/lib -name libfaketime.so.1 | head -1)
[ -n "$faketime" ] || fail "set-up: libfaketime is missing"
setup -c 'CREATE TABLE t (n int)'
capture -c 'INSERT INTO t VALUES (1)' -c 'TABLE t'
(
  trigger export LD_PRELOAD="$faketime" FAKETIME='+0 i60' DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0 FAKETIME_ONLY_CMDS=java
  r restore c
) >"$W/restore.log" 2>&1 || fail "restore: $(tail -1 "$W/restore.log")"
expect consistent --no-restore
