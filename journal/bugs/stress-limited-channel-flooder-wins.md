# In a channel with a small limit, one flooder gets every post

**State:** open

**Found** by a model-run tester of load, on the real programs.

**Cause.** The reserve goes by saved bytes, of which a limited flooder has few, so it counts as a light user.

**Tried.** Nothing yet: losses, access and the worse wrong answers came first.

**Test.** `test/known/run stress-limited-channel-flooder-wins`, which is expected to fail.
