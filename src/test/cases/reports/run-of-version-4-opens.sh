# Runs of version 4 open, and can be resumed.
RELEASE=963bd93
. "${CASES_LIB%/*}/_runs-of-a-release.sh"
