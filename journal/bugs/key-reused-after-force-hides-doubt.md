# A TypeScript post that got `key_reused` after a force failed without `maybeSaved`

**State:** fixed

**Found** by a model-run tester, who read the code beside [the invalid deletion](disks-N11-invalid-deletion-removes-retry.md).

**Cause.** The error cleared all doubt, although the old epoch had other messages and may have saved the unanswered attempt.

**Fix.** No error clears a doubt from before a force. The post fails with `maybeSaved`, as a Go send ends unknown.

**Cost.** Later posts of the channel wait until that attempt has lapsed.

**Test.** The transcript `reused-key-forced.txt`.
