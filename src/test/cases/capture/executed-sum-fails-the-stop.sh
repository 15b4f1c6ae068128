# A client prepares a query with a sum of floats by PREPARE, and runs it by EXECUTE. `capture stop` then fails with an internal error,
# IndexOutOfBoundsException, each time that it is run. The capture can only be aborted.
# Right: the capture is complete, and replays with no mismatch. Promises B1 and X10.
# Cause: for an EXECUTE, Sums.among gets no select list and a width of 0, which agree, and then looks up the prepared query's columns.
. "$CASES_LIB"
servers
sum='sum(kg)'
[ -z "${CONTROL:-}" ] || sum='sum(id)'
setup -c 'CREATE TABLE parcel (id int PRIMARY KEY, town int, kg float8)' \
  -c 'INSERT INTO parcel SELECT i, i % 3, 1.0 / i FROM generate_series(1, 50) i'
capture -c "PREPARE weights AS SELECT town, $sum FROM parcel GROUP BY town" -c 'EXECUTE weights'
no_false_alarm 0
