# The owner of a schema with an extension's table swaps that schema for one with a table of her own, just before pg_dump reads it.
# Right: the function in its statistics never has the superuser's rights. Cause: pg_dump plans a query of the name, with the rights that it has.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_raced-reads.sh"
servers
raced_reads postgres
setup <<'SQL'
CREATE EXTENSION tcn; CREATE TABLE shop.kept (id int); ALTER EXTENSION tcn ADD TABLE shop.kept;
UPDATE pg_extension SET extconfig = ARRAY['shop.kept'::regclass], extcondition = '{"WHERE id > 0"}' WHERE extname = 'tcn';
SET ROLE clerk; CREATE TABLE twin.kept (id int);
SQL
race "$SWAP; CREATE STATISTICS lib.odd ON (id + lib.code(1)) FROM shop.kept" "$SWAP; DROP STATISTICS lib.odd" capture start c
