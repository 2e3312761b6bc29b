# A post that leaves just before a new grant still overtakes denied repeats

**State:** fixed

**Found** by a model-run tester of [the fix for denied repeats](typescript-denied-repeats-are-overtaken.md), on the real programs. Clients with stranded posts lost the right to post and got it back, while they went on sending.
Later posts came before the stranded ones for 3 of 160 clients. In 0.8.3 they did for 34 of 40. Nothing was lost or saved twice.

**Cause.** Once its repeats have been denied, a channel's waiting posts are still tried under the grant that bars them, and behind nothing. In both traced cases such attempts had left just before the next grant, and were saved.
By reading, a bridge queues a link's sends but takes a grant at once, so it judges them by the later grant.

**The last fix.** Senders [no longer repeat](../first-id.md) acknowledged posts, and the code above is gone. A recovery needs no grant of the sender's, and its posts are marked.

**Test.** "recovered posts are marked, sort by their first IDs, and answer to their keys and first IDs", in `stranded.test.ts`. The client loses its right to post across the force, and gets it back.
