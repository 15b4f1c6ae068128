-- pgbench's set-up and workload
drop table if exists pgbench_accounts, pgbench_history
create table pgbench_history(tid int,bid int,aid    int,delta int,mtime timestamp,filler char(22))
create table pgbench_accounts(aid    int not null,bid int,abalance int,filler char(84)) with (fillfactor=100)
truncate table pgbench_accounts, pgbench_history
copy pgbench_accounts from stdin	<	1\t1\t0\t\n2\t1\t0\t\n3\t1\t0\t\n\\.\n
vacuum analyze pgbench_accounts
alter table pgbench_accounts add primary key (aid)
UPDATE pgbench_accounts SET abalance = abalance + -4102 WHERE aid = 2;
SELECT abalance FROM pgbench_accounts WHERE aid = 2;
INSERT INTO pgbench_history (tid, bid, aid, delta, mtime) VALUES (1, 1, 2, -4102, CURRENT_TIMESTAMP);
select count(*), sum(delta), max(mtime) > '2020-01-01' from pgbench_history

-- Literals and names
select 1, -1, 2147483647, 2147483648, -2147483648, - 2147483649, 9223372036854775808, -9223372036854775808
select 1.0, 1.50e1, 1e-3, .5, 5., 1e3, -0.0, 007, 1-1, 1- -1, 2*-3, 1+-+1
select 'a', 'it''s', E'\x41\101\u00e9\U0001F600\ud83d\ude00\n\q\'', $$a'b$$, $x$ $$ $x$, null, true, false
select 1 as a, 2 b, 3 "C d", 4 as select, 5 as "a""b", 6 AS UPPER /* a /* nested */ comment */ -- end
select 1 as aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaébbbb
select 1::text, '1'::int, cast('1.5' as numeric(3,0)), int '7', timestamp with time zone '2020-01-01 00:00+02', 'abc'::char, true::int, 2::bool
select 1234::numeric(3,-1), 0.001234::numeric(2,4), 'a'::pg_catalog.text, -1::int2
select now() = current_timestamp, current_timestamp(0) is not null, pg_catalog.now() isnull
select - (-2147483648), - (2147483648), - (-9223372036854775808)
select 1x
select E'\u12'
select E'\xff'
select 'open
select "" 
select 1 /* open
select 1 < 2 < 3
select 1 +
select (1
selec 1
select 1 from
select * 
select 1 2
select default
select $0

-- Operators
select 7/2, -7/2, 7 % -2, -7%2, 7/2.0, 1/3.0, 10000/3.0, 0.001/7, 2.50*1.10, 7.5%2, 100000000000000000000/3
select 1/0
select 1.0%0
select 32767::int2 + 1::int2
select 2147483647 + 1
select -2147483648 / -1
select -2147483648 % -1
select -9223372036854775808 / -1
select 9223372036854775807 * 2
select 1e131072
select 1e131071 * 10
select 1 + 'a'
select '1' + '2'
select - '1'
select 1 + true
select 1 = 'a'::text
select 1 || 2
select 'a' || 1 || true || null is null
select 1 and true
select not 'yes', null and false, null or true, 1 in (2, null), 1 not in (2, 3), null is null
select 1 in ('a'::text, 'b')
select 'a '::char(3) = 'a', 'a '::varchar = 'a', 'a'::char(3) = 'a '::text, 'a'::char(3) = 'a '::varchar
select true::bytea
select coalesce(1, 'a'::text)

-- Input syntax
select ' 12 '::int, '+5'::int2, ' t'::bool, 'of'::bool, '\x 41 42'::bytea, ' 1e1 '::numeric
select ''::int
select '1.5'::int
select '99999'::int2
select '99999999999999999999'::int8
select 'o'::bool
select ''::bool
select '1e'::numeric
select '\xf'::bytea
select '\xzz'::bytea
select 'a\b'::bytea
select '2020-01-01 24:00:00'::timestamp, '2020-1-2 3:04:60'::timestamp, '2020-01-01 00:00:00.0000005'::timestamp
select '2020-06-01 12:00 Europe/Berlin'::timestamptz, '2020-06-01 12:00:00 -0330'::timestamptz, '2020-06-01 12:00 UTC'::timestamptz
select '2020-02-30'::timestamp
select '2020-01-01 25:00'::timestamp
select '0000-01-01'::timestamp
select '294277-01-01'::timestamp
select '2020-01-01 00:00+16'::timestamptz
select 'soon'::timestamp
select 123.456::numeric(4,2)
select 1::numeric(0)
select 'a'::varchar(0)

-- Schemas
create table t (id serial primary key, name varchar(5) not null default 'x', n numeric(6,2), "Q" bool)
create table t (a int)
create table if not exists t (a int)
create table u (a int, a int)
create table u (a int primary key, b int primary key)
create table u (a int, primary key (b))
create table u (a int, primary key (a, a))
create table u (a int default 'x')
create table u (a int default true)
create table u (a int default b, b int)
create table u (a int default count(*))
create table u (a int null not null)
create table u (a serial default 1)
create table u (a int default nextval('missing'))
create table u (from int)
create table public.u (a int, b text, constraint u_key primary key (b, a))
alter table u add primary key (a)
alter table missing add primary key (a)
truncate missing
truncate t_id_seq
drop table missing
drop table t_id_seq
drop sequence t
drop sequence t_id_seq
create table k (a int, b int)
insert into k values (1, 1), (1, 2), (null, 3)
alter table k add primary key (c)
alter table k add primary key (a)
alter table k add primary key (a, b)
alter table only k add constraint k_key primary key (b)
select * from k where b >= 2 order by b
drop table k, k

-- Sequences
insert into t default values returning *
insert into t (name) values ('a'), ('b') returning id
select nextval('t_id_seq'), nextval('public.T_ID_SEQ')
select nextval('t')
select nextval('missing')
create sequence s start with 10 increment by 5
create sequence s
select id, nextval('s') from t order by id
drop sequence s
create sequence s
select nextval('s')
truncate t restart identity
insert into t (name) values ('a') returning id
drop table t
select nextval('t_id_seq')
create table t (id bigserial primary key, name varchar(5) not null default 'x', n numeric(6,2), "Q" bool)
insert into t (name, n) values ('a', 1.005), ('b', 2), ('c      ', null) returning *

-- Writes
insert into missing values (1)
insert into t (nope) values (1)
insert into t (id, id) values (1, 2)
insert into t (id, name) values (9)
insert into t (id) values (9, 'a')
insert into t values (9), (10, 'a')
insert into t values (9, 'a', 1, true, 5)
insert into t values (id)
insert into t values (9, 'toolong')
insert into t values (9, null)
insert into t values (null)
insert into t values (1)
insert into t values (9), (9)
insert into t values (9, 5, '1', 1)
insert into t values (9, 5, 10000)
insert into t values (1) on conflict (name) do nothing
insert into t values (1) on conflict (nope) do nothing
insert into t values (1) on conflict do update set n = 1
insert into t values (1) on conflict (id) do update set n = n + 1
insert into t values (1), (1) on conflict (id) do update set n = 1
insert into t values (9), (9) on conflict (id) do update set n = 1
insert into t values (9), (9) on conflict do nothing returning id
insert into t values (1, 'z') on conflict (id) do update set name = excluded.name, n = t.n + 1 returning *
insert into t values (9) on conflict (id) do update set id = 2
insert into t values (9) on conflict (id) do update set id = 8 returning id
update t set nope = 1
update t set n = 1, n = 2
update t set n = sum(n)
update t set name = 'toolong' where false
update t set name = null
update t set id = 1
update t x set id = x.id + 100, name = default where x.id > 2 returning x.id, name
update t set n = 1 returning count(*)
delete from t as x where t.id = 1
delete from t where id = 108 returning t.*

-- Reads
select nope from t
select x.id from t
select q from t
select public.t.id, "Q" from public.t order by 1 desc
select * from t where id
select * from t where name = 1
select * from t where count(*) > 0
select id, count(*) from t
select count(*) from t order by id
select sum(count(*)) from t
select sum(name) from t
select min("Q") from t
select sum('1')
select sum(*) from t
select now(1)
select count(*), count(n), sum(id), sum(n), min(name), max(id), min(n), min('a') from t where id < 0
select count(*), sum(1), max(2.5) where true
select 1 where false
select id from t order by 2
select id from t order by -1
select id from t order by 'a'
select id a, name a from t order by a
select id, t.id from t order by id
select -id as id from t order by id
select -id as id from t order by t.id
select id from t limit -1
select id from t offset -1
select id from t limit id
select id from t limit true
select id from t order by id offset 1 limit null
select 1/0 from t where false
select id from t where 0 = 0 or id > 9 / 0 order by 1
select id from t where 0 = 1 or id > 9 / 0
select coalesce(1, 1/0), true or count(id in (1, 2)) > 0 from t
select id from t where false and id = 'x'
select id from t where id > 9223372036854775807 or id < -9223372036854775808

-- COPY
copy t (id, name) from stdin	<	20\n
copy t (id, name) from stdin	<	20\ta\tb\n
copy t (id, name) from stdin	<	x\ta\n
copy t (id, name) from stdin	<	20\t\\N\n
copy t (id, name) from stdin	<	20\ta\n20\tb\n
copy t (id, name) from stdin	<	20\ta\rb\n21\ta\n
copy t (id, name) from stdin	<	20\t\\377\n
copy t (id, name) from stdin csv	<	20,"a\n
copy t (id, nope) from stdin	<	
copy t (id, name) from stdin	<	20\ta\\\nb\n21\t\\\\N
copy t (id, name, n) from stdin with csv header delimiter ';'	<	i;a;n\r\n22;"x;""y";\r\n23;"";1\r\n
copy (select * from t order by id) to stdout
copy (select name, n from t order by id) to stdout (format csv, header true)
copy t to stdout (delimiter 'ab')
copy t to stdout (delimiter 'a')
copy missing to stdout

-- Sequence values are drawn just where PostgreSQL draws them.
create table drawn (id int primary key, n numeric, c char(4))
insert into drawn values (1, 1.0, 'a'), (2, null, 'a '), (3, 1.00, null), (4, null, null)
create sequence drawing
select nextval('drawing') from drawn order by id limit 1 offset 2
select nextval('drawing') from drawn order by id desc offset 9
select coalesce(n, nextval('drawing')), nextval('drawing') from drawn order by id
select id > 2 or nextval('drawing') > 0, id > 1 and nextval('drawing') > 0 from drawn order by id
insert into drawn values (coalesce(9, nextval('drawing'))), (coalesce(null, nextval('drawing'))) returning id
update drawn set n = coalesce(n, nextval('drawing')) where id < 5 returning id, n
select nextval('drawing')
select max(n), min(n), max(c), min(c) from drawn where id in (1, 3)
select char 'abc', character 'ab ', 'abc'::char
create table owner (id serial, other bigint default nextval('drawing'))
drop table owner cascade
drop sequence drawing cascade
