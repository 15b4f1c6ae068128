# Right: a CALL that commits inside goes through unharmed, and makes a gap.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_same-as-direct.sh"
OLD=$P18 NEW=$P18 PATH=$P18:$PATH
servers
touch "$W/xlocale.h" # The headers may come from a build on an older C library.
cc -shared -fPIC -I"$W" -I"$P18/../include/server" -o "$W/upkeep.so" -x c - <<'C' || fail "set-up: the procedure does not compile"
#include "postgres.h"
#include "executor/spi.h"
PG_MODULE_MAGIC;
PG_FUNCTION_INFO_V1(upkeep);
Datum upkeep(PG_FUNCTION_ARGS) {
  SPI_connect_ext(castNode(CallContext, fcinfo->context)->atomic ? 0 : SPI_OPT_NONATOMIC);
  SPI_commit();
  SPI_finish();
  PG_RETURN_VOID();
}
C
twins -c "CREATE PROCEDURE upkeep() LANGUAGE c AS '$W/upkeep.so'"
recording
same_as_direct <<<'print(attempt(connect(), "CALL upkeep()"))'
