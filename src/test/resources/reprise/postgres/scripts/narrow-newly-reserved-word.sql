-- Version 16 reserved the word, and a base from before that must restore all the same.
\schema
CREATE TABLE "system_user" ("system_user" serial PRIMARY KEY, "json_table" int, "Odd ""name""" text);
INSERT INTO "system_user" VALUES (DEFAULT, 1, 'a');
CREATE TABLE login (id int, "system_user" uuid DEFAULT gen_random_uuid(), "merge_action" int) PARTITION BY LIST (id);
CREATE TABLE any_login PARTITION OF login DEFAULT;
INSERT INTO login VALUES (1);
\clients 1 1
INSERT INTO "system_user" DEFAULT VALUES
INSERT INTO login VALUES (2) RETURNING *
SELECT * FROM login ORDER BY "system_user"
\expect consistent
