# Under a retention of a few seconds, a post was published twice

**State:** partly fixed

**Found** in one run of a model-run tester, and then shown with real bridges on virtual time. The retention was 5 s, and the acknowledgment was lost. Both clients had it, and so had a plain Go `Send`.

**Cause.** A send key goes with its message. A repeat [told its home since when it was in doubt](post-repeated-after-its-expiry.md) only after 15 s, and the post had expired by then.

**Fix.** Under a retention of up to 43 s, which is those 15 s and an attempt's longest life, every repeat tells that time. If the home has the key, it gives the first acknowledgment. If the post may have expired, the home saves nothing.
The send then goes by its first attempt: it is saved if that is, goes again if that is refused, and otherwise ends as unknown, or in TypeScript as `maybeSaved`.

The first attempt tells no time, and can wait in a frozen bridge until a repeat has been saved and has expired. So a repeat only looks its key up while that could still happen.
Bridges do not change. They allow a doubt's time to be 15 s too late, so the clients add 14 s to a time that is by the home's own clock.

| option | why not |
| --- | --- |
| Bridges keep each key for a minute | It changes what every seat applies, so it needs a feature level. It would have no cost in availability. |
| First attempts tell a time too | A client whose upload takes longer than the retention, or whose clock is that far behind, could never post. |
| Repeats tell it under every retention | All other networks would send more bytes, only for the case that is left below. |

None of those was built.

**Cost.** Only under such a retention, and only for a post whose attempt gets no answer. Go can save a repeat from 3 s less the retention after the first attempt, until a second before the retention is over. TypeScript's attempts live for 15 s, so it starts 12 s later.
So under 2 s or less in Go, and 8 s or less in TypeScript, a post whose first attempt is lost always needs the user's decision.
A TypeScript post also keeps its place while it waits, so the channel's later posts wait too. A model-run tester killed one bridge: the slowest took 15 s under a retention of 2 or 5 s, and 5.7 s under one of 10 s, where it had been 1.7 s.
A frozen bridge made that up to 41 s. From 20 s up nothing changed. The old bug was a repeated post, so the fix stays. Shorter lives for TypeScript's attempts under such a retention were not tried.

**Left.** A bridge of 0.9.0 drops the time. Asking for a feature level would stop even the repeats that only fetch an acknowledgment. The client also goes by its map, so it tells no time if the retention is lifted within those 15 s.

**Tests.** `TestAShortRetentionHasNoPostPublishedTwice`, `TestAShortRetentionHasNoSendSavedTwice`, `TestASendThatMayHaveExpiredGoesByItsFirstAttempt` and the last three in `sleep.test.ts` failed first.
`TestKnownAShortRetentionHasNoPostPublishedTwiceThroughAnOldBridge` is expected to fail.
