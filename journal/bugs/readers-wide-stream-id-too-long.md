# A wide stream begins behind the documented nginx recipe, but cannot resume there

**State:** open

**Found** by a model-run tester of the readers, on the real programs.

**Cause.** A new stream's id names every channel's place, and is longer than nginx's default limit for a header.

**Tried.** Nothing yet: losses, access and the worse wrong answers came first.

**Test.** `test/known/run readers-wide-stream-id-too-long`, which is expected to fail.
