# Eight tails that catch up through one bridge get a twentieth of what four get

**State:** open

**Found** by a model-run tester of the readers, on the real programs.

**Cause.** A shard keeps four walks. With more tails, each answer begins by surveying every channel.

**Tried.** Nothing yet: losses, access and the worse wrong answers came first.

**Test.** `test/known/run readers-tails-evict-each-other`, which is expected to fail.
