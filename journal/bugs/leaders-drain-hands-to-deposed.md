# A drain gave the shard to a bridge that had just been replaced for its narrow link

**State:** fixed

**Found** by a model-run tester of [the narrow leader's fix](links-narrow-leader-keeps-shard.md). The narrow bridge kept the shard for 7 to 36 s beside a sound one, and large posts were refused.

**Cause.** A leader that must go took any heir, the lowest seat first.

**Fix.** It takes a late one only if the third seat is out of touch, or has not taken over within a second. A first form judged the third seat by its state, and [could wait for ever](spare-drain-finds-no-heir.md).

**Test.** `TestADrainGivesTheLeadToALateSeatOnlyIfThereIsNoOther`, which failed first. The find's script held once, and later showed [a second way to the same end](final-drain-heir-hands-to-narrow.md).
