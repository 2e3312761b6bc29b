# Large posts to many shards make a peer close its own link over and over

**State:** open

**Found** by a model-run tester of delivery, on the real programs.

**Cause.** Each home may always have one attempt under way, of any size. About 90 homes overflow the link's queue.

**Tried.** Nothing yet: losses, access and the worse wrong answers came first.

**Test.** `test/known/run delivery-wide-send-kills-own-link`, which is expected to fail.
