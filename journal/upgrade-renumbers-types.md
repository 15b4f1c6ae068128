# An upgrade gives information_schema's types other OIDs

**Cause.** A clone's outline had each column's type by OID, and an adopted clone's rights had each routine's arguments so. `initdb` numbers those types anew in each version, so an untouched clone was refused.

**Fix.** Both give such types by name. An outline says which form it has, and a copy is read in that form.

**Left open.** Earlier captures and adopted clones keep the old form, and the refusal.

**Tests.** `clones/upgraded-clone-with-a-catalog-copy-is-refused`, `clones/upgrade-after-adopt-renumbers-an-argument`.
