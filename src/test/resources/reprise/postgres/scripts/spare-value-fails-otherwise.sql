-- Inserts fail on a duplicate, and the spare value that a replay draws for each would fail it in another way, or not at all.
\schema
CREATE SEQUENCE a; CREATE SEQUENCE b; CREATE SEQUENCE c; CREATE SEQUENCE d; CREATE SEQUENCE e; CREATE SEQUENCE f;
CREATE DOMAIN few AS int CHECK (VALUE < 1000);
CREATE TABLE seats AS SELECT generate_series(1, 9) AS id; ALTER TABLE seats ADD PRIMARY KEY (id);
CREATE TABLE short (id smallint DEFAULT nextval('a'), v int UNIQUE);
CREATE TABLE narrow (id numeric(6) DEFAULT nextval('b'), v int UNIQUE);
CREATE TABLE checked (id few DEFAULT nextval('c'), v int UNIQUE);
CREATE TABLE tenfold (id int, v int UNIQUE);
CREATE TABLE derived (id serial, twice int GENERATED ALWAYS AS (id * 2) STORED, v int UNIQUE);
CREATE TABLE labelled (id serial, label varchar(4), v int UNIQUE);
CREATE FUNCTION label() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.label := 'L' || NEW.id; RETURN NEW; END $$;
CREATE TRIGGER label BEFORE INSERT ON labelled FOR EACH ROW EXECUTE FUNCTION label();
CREATE TABLE seated (id int DEFAULT nextval('e') REFERENCES seats, v int);
CREATE TABLE behind (id int DEFAULT nextval('f'), v int); CREATE UNIQUE INDEX ON behind (abs(id)); INSERT INTO behind VALUES (1, 0), (2, 0);
\clients 1 2
INSERT INTO short (v) VALUES (1)
INSERT INTO narrow (v) VALUES (1)
INSERT INTO checked (v) VALUES (1)
INSERT INTO tenfold VALUES (nextval('d') * 10, 1)
INSERT INTO derived (v) VALUES (1)
INSERT INTO labelled (v) VALUES (1)
WITH added AS (INSERT INTO seated (v) VALUES (1) RETURNING v) INSERT INTO short VALUES (0, 1)
INSERT INTO behind (v) VALUES (1)
TABLE behind
\expect inconclusive 23505
\counts mismatches=0
