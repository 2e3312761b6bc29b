# A mobile subscription missed posts until the phone connected, and was silent in a stall

**State:** partly fixed

**Found** by a model-run tester, before the package was released.

**How it showed.** A subscription that began in a tunnel or in the background never got the posts that were saved before the phone connected. One that began in a stall had no event for 45 s.

**Cause.** `Subscribe` returned with a start that still meant "now" at each later try. And Go's `Subscribe` fails if its only channel is stalled, which the client took for a reason to try again.

**Fix.** The start is [tied to the network's time at the call](../mobile.md#where-a-subscription-starts), and stored at once. Until a bridge has told that time, the phone's clock stands in. A connected client that has no place after 4 s says `stalled`, and later `resumed`.

Two cases were mended later:

- A start that rests on the phone's clock is stored with a mark. If the app is killed before it connects, the next run takes the time since the call from that clock, and counts it back from the network's.
- A post that a stall had held up since over 15 s before the call was missed, if the handler was never told of the stall. The query now says `before_may_be_held`. A home that has committed anything late since then moves the start back, as it does after `stalled`.

**Cost.** A subscription without a cursor also brings the messages of the 15 s before the call, and after a stall those of the 15 s before that. At a start of the app it takes one more round trip. There is one more field on the wire, which a home of 0.9.0 ignores.

**What is left.** If the phone's clock is set back between the kill and the next run, nothing on the phone says by how much, so the start is late by that. Seats keep their late commits only in memory, so a restart of all three forgets the stall.

**Tests.** `TestASubscriptionCountsFromItsCall`, `TestASubscriptionTellsOfAStallAndMissesNoPostThatItHeldUp` and `mobile/subscriptionstart_test.go`. `TestKnownAPhoneWhoseClockIsSetBackAfterAKillMissesNoPost` is expected to fail.
