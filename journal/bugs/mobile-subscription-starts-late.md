# A mobile subscription missed posts until the phone connected, and was silent in a stall

**State:** partly fixed

**Found** by a model-run tester, before the package was released.

**How it showed.** A subscription that began in a tunnel or in the background never got the posts that were saved before the phone connected. One that began in a stall had no event for 45 s.

**Cause.** `Subscribe` returned with a start that still meant "now" at each later try. And Go's `Subscribe` fails if its only channel is stalled, which the client took for a reason to try again.

**Fix.** The start is [tied to the network's time at the call](../mobile.md#where-a-subscription-starts), and stored at once. Until a bridge has told that time, the phone's clock stands in. A connected client that has no place after 4 s says `stalled`, and later `resumed`.

Four cases were mended later:

- A start that rests on the phone's clock is stored with a mark. If the app is killed before it connects, the next run takes the time since the call from that clock, and counts it back from the network's.
- A post that a stall had held up since over 15 s before the call was missed, if the handler was never told of the stall. The query now says `before_may_be_held`. A home that has committed anything late since then moves the start back, as it does after `stalled`.
- A clock that was set back between the kill and the next run made the start late by as much. The call's time since the phone's boot is now stored beside the cursor, and the older of the two ages counts.
- Seats kept their late commits only in memory, so a restart of all three forgot the stall. Each now stores them in its `Hard`.

**Cost.** A subscription without a cursor also brings the messages of the 15 s before the call, and after a stall those of the 15 s before that. At a start of the app it takes one more round trip. There is one more field on the wire, which a home of 0.9.0 ignores. A start without the network's time takes one more small file, and a stall one more sync on each seat. The stored stalls raise the store to format 13, which 0.11.0 cannot open.

**What is left.** If the phone restarts and its clock is set back, both before it next connects, the start can be late by the lesser of that step and the time from the call to the new boot. No fix can be exact there. The phone then holds the same data as one with a right clock that was called that much later. Only a start from the last time that it was connected would miss nothing, and that would bring every such subscription days of old messages.

**Tests.** `TestASubscriptionCountsFromItsCall`, `TestASubscriptionTellsOfAStallAndMissesNoPostThatItHeldUp` and `mobile/subscriptionstart_test.go`. `TestKnownAPhoneThatRestartsWithItsClockSetBackMissesNoPost` is expected to fail.
