# The database has the implicit casts to text that PostgreSQL had until 8.2, which make `text || number` ambiguous. With CONTROL=1 it has none.
# Right: `check` finds no obstacle, and the whole job works. Promise O19.
. "$CASES_LIB"
. "$(dirname "$0")/_major-version.sh"
add_casts() {
  for type in smallint integer bigint oid numeric real float8 date time timetz timestamp timestamptz interval; do
    setup -c "CREATE CAST ($type AS text) WITH INOUT AS IMPLICIT"
  done
}
after_set_up() { trigger add_casts; }
works_on 15
r check >"$W/check.log" 2>&1 || fail "check: $(head -3 "$W/check.log")"
