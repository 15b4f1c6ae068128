# A login trigger audits, and then has a SET behind a comment, or with CONTROL=1 behind none. A restore disables it.
# Right: `inconclusive`, and the verdict names the trigger. Promise B3.
. "$CASES_LIB"
OLD=$P18 NEW=$P18; PATH=$P18:$PATH
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
comment=; trigger eval "comment='-- The warehouse works in its own tenant.'"
setup <<SQL
CREATE TABLE logins (id serial PRIMARY KEY, who name); CREATE ROLE shop LOGIN;
CREATE FUNCTION on_login() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS \$\$
BEGIN
  IF session_user = 'shop' THEN
    INSERT INTO public.logins (who) VALUES (session_user);
    $comment
    SET app.tenant = '7';
  END IF;
END \$\$;
CREATE EVENT TRIGGER on_login ON login EXECUTE FUNCTION on_login();
SQL
q "$SERVER" -c 'CREATE ROLE shop LOGIN'
cluster; start
q "${GW/postgres@/shop@}" -c "SELECT current_setting('app.tenant', true)" >/dev/null
stop
expect inconclusive
jq -e '.reason | contains("the login trigger on_login")' "$W/run.json" >/dev/null || fail "the reason is: $(jq -r .reason "$W/run.json")"
