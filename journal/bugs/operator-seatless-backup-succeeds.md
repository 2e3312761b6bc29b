# `backup` of a bridge without seats said "backed up"

**State:** fixed

**Found** by reading the code, and then shown by the test. A nightly job on a host whose seats had moved would have gone on succeeding.

**Cause.** The backup waited for each seat to be current, which holds for none at all.

**Fix.** It fails, and says that the bridge has no seat. A job that backs up spare hosts must leave them out.

**Test.** `TestABridgeWithoutSeatsMakesNoBackup`.
