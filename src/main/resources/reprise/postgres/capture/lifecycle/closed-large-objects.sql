-- Whether there is a large object that the user may not read.
SELECT NOT current_setting('lo_compat_privileges')::bool AND EXISTS (
  SELECT FROM pg_largeobject_metadata WHERE NOT pg_has_role(lomowner, 'USAGE') AND NOT EXISTS (
    SELECT FROM aclexplode(lomacl) WHERE privilege_type = 'SELECT' AND (grantee = 0 OR pg_has_role(grantee, 'USAGE'))))
