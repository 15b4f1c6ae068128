-- Each statement reaches the test server in its client's protocol. Only an extended one's portal shows.
\schema
CREATE TABLE t (form text);
\clients 1 1 preferQueryMode=simple
INSERT INTO t VALUES ('simple')
BEGIN
INSERT INTO t VALUES ('simple')
INSERT INTO t VALUES ('simple')
COMMIT
\clients 1 1
INSERT INTO t VALUES ('extended')
BEGIN
INSERT INTO t VALUES ('extended')
INSERT INTO t VALUES ('extended')
COMMIT
\test
CREATE FUNCTION check_form() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
  ASSERT (NEW.form = ''extended'') = EXISTS (SELECT FROM pg_cursors); RETURN NEW; END';
CREATE TRIGGER check_form BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION check_form()
\expect quiet
\counts undecidable=0
