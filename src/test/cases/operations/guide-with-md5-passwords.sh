# The upgrade guide, on a test server whose superuser has an MD5 password. Right: that user keeps its defaults, and sessions log in as themselves.
# Cause: step 1 copied production's defaults for `admin`, and gave other users a hash that is salted with the name `admin`.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_upgrade-guide.sh"
follow_guide SUPERUSER
