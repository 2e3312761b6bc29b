# The TypeScript client repeated a post that it had deleted after another device

**State:** fixed

**Found** by a model-run tester. A user's other device deleted a post, and then the device that had sent it did too. A force stranded the post and its deletion, and that device's next send saved the text again. 0.8.3 does the same.

**Cause.** The second deletion's ack has `by_another`, and the client took no note of such an ack. So it kept the post among those that it [repeats](stranded-posts-return-out-of-order.md).

**Fix.** The client forgets the post at any ack of its deletion, as the Go peer does.

**Test.** "a client does not repeat a post that it has deleted after another device" in `stranded.test.ts`.

**Since then.** "a client does not repeat a post that it has deleted after another device" went in 006ff058, when [senders stopped repeating acknowledged posts](../first-id.md).
