# A device cannot repeat its own deleted post if that had waited over 45 s

**State:** open

**Found** by a model-run tester of the fixes to sending, on the real programs.

**Cause.** It came with [the fix for deleted keys](connectors-key-of-deleted-message-swallows-post.md). The salt has the time of the call, and the home tries only the minute around the saving. The repeat gets `key_deleted`, which does name the message.

**Tried.** Nothing yet: losses, access and the worse wrong answers came first.

**Test.** `test/known/run senders-offline-post-repeat-key-deleted`, which is expected to fail.
