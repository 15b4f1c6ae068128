\set aid random(1, 500000)
SELECT abalance FROM accounts WHERE aid = :aid;
