# Two runs on an unchanged server. `compare` must call no statement slower or faster. CONTROL=1 leaves out the one that met the machine's other work.
# Cause: waits for a core fall unevenly on short statements, and one pair of runs cannot tell that from a change.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_timings.sh"
statements=3; [ -z "${CONTROL:-}" ] || statements=1
judged jittery $statements 1
! grep -qE '^(slower|faster) ' "$W/judged" || fail "compare lists a change between identical runs"
