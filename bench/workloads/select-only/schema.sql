CREATE TABLE accounts AS SELECT i AS aid, i / 100000 AS bid, 0 AS abalance, ''::char(84) AS filler FROM generate_series(1, 500000) i;
ALTER TABLE accounts ADD PRIMARY KEY (aid);
