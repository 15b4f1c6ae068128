# A client binds a table's name, with its database's, to a parameter of type regclass. The unchanged server gives `regressions`.
# Right: no mismatch, and the same string stays as it is where it is data. Promise B3.
# Cause: production's name is taken out of statements and their literals only, and the error for any other use counted.
. "$CASES_LIB"
servers; setup -c 'CREATE TABLE parcel (name text)'
cluster; start
sessions "$GW" <<'PY' || fail "set-up: the client failed"
a.execute("SELECT %s::regclass::text", ["app.public.parcel"])
a.execute("SELECT to_regclass(%s)::text, %s::text", ["app.public.parcel"] * 2)
a.execute("INSERT INTO parcel VALUES (%s)", ["app.public.parcel"])
PY
stop
no_false_alarm 2
