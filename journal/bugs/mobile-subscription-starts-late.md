# A mobile subscription missed posts until the phone connected, and was silent in a stall

**State:** partly fixed

**Found** by a model-run tester, before the package was released.

**How it showed.** A subscription that began in a tunnel or in the background never got the posts that were saved before the phone connected. One that began in a stall had no event for 45 s.

**Cause.** `Subscribe` returned with a start that still meant "now" at each later try. And Go's `Subscribe` fails if its only channel is stalled, which the client took for a reason to try again.

**Fix.** The start is [tied to the network's time at the call](../mobile.md#where-a-subscription-starts), and stored at once. Until a bridge has told that time, the phone's clock stands in. A connected client that has no place after 4 s says `stalled`, and later `resumed`.

**Cost.** A subscription without a cursor also brings the messages of the 15 s before the call. At a start of the app it takes one more round trip.

**What is left.** If the app is killed before it has ever connected, a phone's clock that is ahead by over 15 s makes the stored start late. A post that a stall has held up since over 15 s before the call can be missed, if the handler was never told of that stall.

**Tests.** `TestASubscriptionCountsFromItsCall` and `TestASubscriptionTellsOfAStallAndMissesNoPostThatItHeldUp`. These are expected to fail: `TestKnownAFastPhoneThatIsKilledBeforeItConnectsMissesNoPost` and `TestKnownASubscriptionMissesNoPostThatAnUntoldStallHeldUp`.
