# A bridge that is given an older map listens at that map's port

**State:** open

**Found** by a model-run tester of the fixes to recovery.

**Cause.** The command takes the port from the given map, before the bridge recalls its newer one.

**Tried.** Nothing yet.

**Test.** `test/known/run recovery-older-map-wrong-port`, which is expected to fail.
