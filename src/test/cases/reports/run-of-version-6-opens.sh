# Runs of version 6 open, and can be resumed.
RELEASE=b4a0cc3
. "${CASES_LIB%/*}/_runs-of-a-release.sh"
