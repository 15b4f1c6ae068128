-- A default and a setting decide columns that are written beside the clock.
\with row-changes
\schema
CREATE TABLE parcel (id int PRIMARY KEY, state text DEFAULT 'new', at timestamptz);
CREATE TABLE note (id int PRIMARY KEY, body text, words tsvector, at timestamptz);
INSERT INTO note VALUES (1, 'delayed parcels');
DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET default_text_search_config = english', current_database()); END $$;
\clients 1 1
INSERT INTO parcel (id, at) VALUES (1, coalesce(clock_timestamp()))
UPDATE note SET words = to_tsvector(body), at = coalesce(clock_timestamp()) WHERE id = 1
\expect quiet
\counts undecidable<=2
\shows
"mended":"it wrote at = 20
\again
\accept
\test
ALTER TABLE parcel ALTER state SET DEFAULT 'lost'
\expect regressions
\shows
it wrote state = lost for production's new
\again
\accept
\test
DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET default_text_search_config = simple', current_database()); END $$
\expect regressions
\shows
it wrote words = 'delayed':1 'parcels':2 for production's 'delay':1 'parcel':2
