# A post under the key `delete ID` keeps its user from deleting that message

**State:** open

**Found** by a model-run tester of the fixes to sending, on the real programs.

**Cause.** It came with [the fix for repeated deletions](readers-repeated-delete-floods-channel.md), which takes that key from those that apps may use.

**Tried.** Nothing yet: losses, access and the worse wrong answers came first.

**Test.** `test/known/run senders-delete-key-collides`, which is expected to fail.
