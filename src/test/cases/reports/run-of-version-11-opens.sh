# Runs of version 11 open, and can be resumed on their plans of version 5.
RELEASE=531c935
. "${CASES_LIB%/*}/_runs-of-a-release.sh"
