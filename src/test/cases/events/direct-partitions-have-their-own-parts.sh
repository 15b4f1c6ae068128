# Right: a bypassing job's partition is there from when it was made, and gets each constraint, index and trigger where the job gave it.
# Takes: plain use: the manual's way to add a partition (create, load, check, attach), and a trigger for each partition.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup -c 'CREATE TABLE scan (id int PRIMARY KEY, n int) PARTITION BY RANGE (id); CREATE TABLE scan_1 PARTITION OF scan FOR VALUES FROM (0) TO (10); INSERT INTO scan VALUES (1, 1)' \
  -c 'CREATE TABLE scan_6 (LIKE scan INCLUDING ALL, CHECK (id >= 50)); CREATE INDEX ON scan_6 (n)' \
  -c 'CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.n := 7; RETURN NEW; END $$'
cluster; start
sessions "$GW" <<'PY' || fail "set-up: the clients failed"
import os
job = psycopg.connect(os.environ['DIRECT'], autocommit=True).cursor()
def bounds(n): return f'FOR VALUES FROM ({n - 1}0) TO ({n}0)'
def fill(n): return f'CREATE TRIGGER fill BEFORE INSERT ON scan_{n} FOR EACH ROW EXECUTE FUNCTION fill()'
def attach(n): job.execute(f'ALTER TABLE scan ATTACH PARTITION scan_{n} {bounds(n)}')
def use(id):
    a.execute(f'INSERT INTO scan VALUES ({id}, 1)')
    a.execute('SELECT * FROM scan ORDER BY id')

job.execute(f'CREATE TABLE scan_2 PARTITION OF scan {bounds(2)}; {fill(2)}'); use(11)
job.execute(f'CREATE TABLE scan_3 PARTITION OF scan {bounds(3)}'); use(21)
job.execute(fill(3)); use(22)

job.execute('CREATE TABLE scan_4 (LIKE scan INCLUDING ALL)')
for n in 1, 2: a.execute(f'INSERT INTO scan_4 VALUES (31, {n}) ON CONFLICT DO NOTHING')
job.execute('INSERT INTO scan_4 VALUES (32, 1)')
job.execute('ALTER TABLE scan_4 ADD CHECK (id >= 30 AND id < 40)'); use(2)
attach(4); use(33)

a.execute('CREATE TABLE scan_5 (LIKE scan INCLUDING ALL, CHECK (id >= 40))')
attach(5); use(41)
attach(6); use(51)

job.execute('ALTER TABLE scan DETACH PARTITION scan_1'); use(52)
attach(1); use(3)
PY
stop; expect consistent
caught -c 'CREATE OR REPLACE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.n := 8; RETURN NEW; END $$'
