-- Only a cascade reaches the trigger that leads back to the test URL's user.
\with no-superuser
\schema
CREATE TABLE "Box" (id int PRIMARY KEY); CREATE TABLE item (box int REFERENCES "Box" ON DELETE CASCADE);
INSERT INTO "Box" VALUES (1); INSERT INTO item VALUES (1);
CREATE FUNCTION leave() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN SET ROLE NONE; RETURN NULL; END $$;
CREATE TRIGGER leave AFTER DELETE ON item FOR EACH ROW EXECUTE FUNCTION leave();
\clients 1 1
DELETE FROM "Box"
SELECT current_user
\expect quiet
\counts undecidable=0
