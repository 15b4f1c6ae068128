# Right: dynamic SQL that names a column such as authorization_code is replayed, though its session has only borrowed its user's role.
# Takes: plain use with no superuser, where the test server turns the captured user's login away.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
roles='CREATE ROLE shop LOGIN; CREATE ROLE admin LOGIN CREATEDB CREATEROLE IN ROLE shop'
before_start() { sed -i '1i host all shop 127.0.0.1/32 scram-sha-256' "$W/test/pg_hba.conf"; }
servers; setup -c "$roles" -c 'ALTER DATABASE app OWNER TO shop'; q "$SERVER" -c "$roles"
columns=$(when 'authorization_code, prior_authorization, asset_config' 'a, b, c')
setup <<SQL
SET ROLE shop;
CREATE TABLE payment (${columns//,/ int,} int); INSERT INTO payment VALUES (1, 2, 3);
CREATE FUNCTION total(relation text) RETURNS int LANGUAGE plpgsql AS \$\$
DECLARE n int; BEGIN EXECUTE format('SELECT greatest($columns) FROM %I', relation) INTO n; RETURN n; END \$\$;
SQL
SERVER=${SERVER/postgres@/admin@}; cluster "${DIRECT/postgres@/admin@}"; GW=${GW/admin@/shop@}
capture -c "SELECT total('payment')"
passes
