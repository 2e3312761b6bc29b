# Healing moved a seat that the operator had placed by hand

**State:** fixed

**Found** by a model-run tester. After `network move 0 b0 b4` and `network move 0 b2 b0`, healing moved the seat of b4.

**Cause.** `left` both pins a seat and names a bridge that should get none. Giving that bridge another seat of the shard cleared the entry, and so the pin.

**Fix.** The entry stays, and `Map.Relieved` ignores its name while that bridge is seated in the shard. The fact also has `left_signers`, so that the entry is not held against a later bridge of the same name.

**Test.** `TestASeatStaysPinnedWhenItsFormerHolderGetsAnother`, seen failing, and `TestASeatThatWasTakenByHandIsNotHeldAgainstANamesake`. The tester's script holds.

**Cost.** An optional field in the map, which 0.8.2 ignores.
