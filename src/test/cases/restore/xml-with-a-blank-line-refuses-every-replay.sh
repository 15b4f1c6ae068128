# Right: a complete capture can be replayed on an unchanged server. Every replay is told to "restore it first" just after its own restore.
# Takes: plain use: one xml value with a blank line after its declaration, in any table.
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE invoice (id int PRIMARY KEY, document xml)' \
  -c "INSERT INTO invoice VALUES (1, E'<?xml version=\"1.0\"?>\\n$(trigger echo '\n')<invoice/>')"
capture -c 'SELECT id FROM invoice'
expect 'consistent|inconclusive'
