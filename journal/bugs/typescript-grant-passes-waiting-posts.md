# A post that leaves just before a new grant still overtakes denied repeats

**State:** open

**Found** by a model-run tester of [the fix for denied repeats](typescript-denied-repeats-are-overtaken.md), on the real programs. Clients with stranded posts lost the right to post and got it back, while they went on sending.
Later posts came before the stranded ones for 3 of 160 clients. In 0.8.3 they did for 34 of 40. Nothing was lost or saved twice.

**Cause.** Once its repeats have been denied, a channel's waiting posts are still tried under the grant that bars them, and behind nothing. In both traced cases such attempts had left just before the next grant, and were saved.
By reading, a bridge queues a link's sends but takes a grant at once, so it judges them by the later grant.

**No fix was tried.** Those attempts could name the last denied repeat as the send that they are behind.

**Test.** "a post that leaves just before the next grant stays behind its denied repeats", in `stranded.test.ts`, is expected to fail. It is a race, so some runs pass.
