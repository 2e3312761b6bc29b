# A bridge that is given an older map listens at that map's port

**State:** fixed

**Found** by a model-run tester of the fixes to recovery.

**Cause.** The command took the port from the given map, before the bridge recalled its newer one.

**Fix.** It recalls the map first.

**Cost.** None.

**Test.** `TestABridgeThatIsGivenAnOlderMapListensAtThePortOfItsOwn`, which failed first. The find holds.
