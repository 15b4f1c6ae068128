# Runs of version 10 open, and can be resumed on their plans of version 4.
RELEASE=48cd55a
. "${CASES_LIB%/*}/_runs-of-a-release.sh"
