# As guide-with-md5-passwords, with no superuser on either server. Cause: step 1 also read pg_authid.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_upgrade-guide.sh"
follow_guide 'CREATEDB CREATEROLE'
