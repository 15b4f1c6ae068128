# A view compares a row of a citext and an integer with a subquery's. CONTROL=1 compares the citext alone. Right: `consistent`.
# Cause: the server prints one operator for the whole row, in the first column's schema.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers
setup -c "CREATE EXTENSION citext; CREATE TABLE member (email citext, n int); INSERT INTO member VALUES ('A', 1), ('a', 1)" \
  -c "CREATE VIEW twice AS SELECT n FROM member WHERE $(when '(email, n) IN (SELECT email, n' 'email IN (SELECT email') FROM member)"
capture -c 'TABLE twice'
expect consistent
