# Runs of version 3 open, and can be resumed.
RELEASE=fc28437
. "${CASES_LIB%/*}/_runs-of-a-release.sh"
