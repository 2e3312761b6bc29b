# The TypeScript client forgot its stranded posts when a send was denied

**State:** fixed

**Found** by a model-run tester, before the [senders' repeats](stranded-posts-return-out-of-order.md) were released. After a force, a client was denied one send, got a new grant, and sent again. Its two stranded posts came back behind that one.

**Cause.** The client took the posts out of its list to repeat them, and put back only those that were saved.

**Fix.** It also puts back one that is denied, as the Go peer does.

**Test.** "a repeat that was denied goes first again under the next grant", in `stranded.test.ts`.

**Since then.** "a repeat that was denied goes first again under the next grant" went in 006ff058, when [senders stopped repeating acknowledged posts](../first-id.md).
