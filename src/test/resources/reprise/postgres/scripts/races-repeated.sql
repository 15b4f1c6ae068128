-- Updates by a column that is no key overlap others' inserts, and none takes another's rows.
\schema
CREATE TABLE posts (id bigserial PRIMARY KEY, author int, status int DEFAULT 0); CREATE INDEX ON posts (author);
\clients 6 60
INSERT INTO posts (author) VALUES (:client) RETURNING id
UPDATE posts SET status = status + 1 WHERE author = :client
SELECT id, status FROM posts WHERE author = :client ORDER BY id
\test
CREATE FUNCTION late() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN IF NEW.id > 200 THEN NEW.status = 7; END IF; RETURN NEW; END';
CREATE TRIGGER late BEFORE INSERT ON posts FOR EACH ROW EXECUTE FUNCTION late();
\expect regressions
\counts undecidable=0
