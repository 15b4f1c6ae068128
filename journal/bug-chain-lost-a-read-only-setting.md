# A chained transaction lost a read-only mode that a setting had made

**Found by** an independent model-run test of clients. After `SET transaction_read_only = on` or its `set_config`, and `COMMIT AND CHAIN`, a write was refused in production and ran in the replay.

**Cause.** A replay begins each chained transaction itself, with a mode that followed only `BEGIN` and `SET TRANSACTION`.

**Fix.** It follows the setting too, where the client's own statement gives its value.

**Cost.** None. **Test.** `chained-read-only-setting.sql`.
