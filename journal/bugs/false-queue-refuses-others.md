# One user, or a home's clock, could make a queue seem to stand

**State:** fixed

**Found** by a model-run tester who read [the deadline](../send-age.md) before its release, and reproduced each case in a test of the rule.

**Cause.** A bridge or leader counted the sends that seemed over a second old, and took more than eight a second for a queue. It then refused everybody's late sends, such as a picture over a slow link.
A leader also gave every sender a window, and a sender with a window repeats nothing over its standby.

| what passed for a queue | fix |
| --- | --- |
| One user, whose sends named early due times | A user counts again only after 15 others have. The same holds for prompt sends, so nobody can hide a queue. |
| A home whose clock was over a second ahead of network time, by which senders go until they are corrected | The bridge knows that skew, and sends whose age is within a second of it do not count. |
| The slow uploads and woken phones of a busy network | Every 16 prompt sends cancel a slow one. |

**Limits.** Only a sender knows when its app made a send, so 16 accounts together can still feign a queue.
Nor can a bridge check a claim of doubt. A false one skips the deadline and the leader's second of waiting, and may use 24 MiB of a trunk in place of 12. It passes neither a user's limits nor a light user in the leader's queue.

**Tests.** `TestNoQueueStandsOnAHealthyNetwork` failed first, in all its cases. `TestNeitherAUserNorASkewHidesAQueue` guards the other side, and `TestAHomeWhoseClockIsAheadIsNotTakenForAQueue` the bridge's part.
