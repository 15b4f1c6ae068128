-- Constraints act in the order in which they were made, and a dump lists them by name.
\schema
CREATE TABLE users (id int PRIMARY KEY); CREATE TABLE posts (owner int CONSTRAINT z_owner REFERENCES users ON DELETE CASCADE, editor int);
ALTER TABLE posts ADD CONSTRAINT a_editor FOREIGN KEY (editor) REFERENCES users; INSERT INTO users VALUES (1); INSERT INTO posts VALUES (1, 1);
CREATE TABLE slots (n int, CONSTRAINT z_apart EXCLUDE (n WITH =)); ALTER TABLE slots ADD CONSTRAINT a_unique UNIQUE (n); INSERT INTO slots VALUES (1);
\clients 1 1
INSERT INTO slots VALUES (1)
DELETE FROM users WHERE id = 1
TABLE posts
\expect consistent 23P01
