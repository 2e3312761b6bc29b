# `network replace` did not say to wipe a bridge that still had messages

**State:** fixed

**Found** by a model-run tester. They were in a `damaged-N` folder and in an unfinished copy.

**Cause.** The command took a bridge without a log for one without messages.

**Fix.** The bridge says whether it has emptied its data folder of records and damaged data. Without that word, the command gives its advice to wipe.

**Test.** `TestReplaceSaysToWipeABridgeThatKeepsDamagedData`.

**Cost.** A bridge of an earlier release always gets the advice.
