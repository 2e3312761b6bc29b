# After a force, the example app showed text that had been edited away

**State:** fixed

**Found** by a model-run tester, with six rooms open on a channel of 1,580 posts, and a force that lost the last.

**Cause.** The follower's reset read the entries of what was shown at that instant. The subscription's replay brought more messages afterwards, and nobody read theirs.

**Fix.** `LiveState` is asked at each redraw, and reads for every shown message that is older than its follower. That came with [the shared classes](../the-page-and-the-example.md).

**Cost.** The example reads state for the messages that come again. That was not measured.

**Test.** "a room reads the edits of the messages that come again after a force", in `chat-app-parts.test.ts`. The tester's script holds.
