# A bridge that an earlier force had named undid a rollback

**State:** fixed

**Found** by a model-run tester. A restore named a seat for its `damaged-N` folder. Later that seat restarted while the shard was stopped, and the operator gave its later copy up with `--empty`. All 10 abandoned posts came back.

**Cause.** A restarted bridge owes its hand-in again until it reaches a leader. The second force therefore named it too, and it handed in its whole present copy.

**Fix.** A force does not name such a bridge again if the operator passes over its later copy of the present epoch.

**Cost.** If that bridge had really not finished, the rest stays in its folders and is not saved again.

**Test.** `TestARollbackGivesUpTheLaterCopyOfABridgeThatAnEarlierForceNamed`, which failed first.

**Since then.** That test went in 293086f7, when `network recover` replaced the automatic hand-in.
