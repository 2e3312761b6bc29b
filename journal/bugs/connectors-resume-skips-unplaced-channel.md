# An event's id forgot where a stalled or denied channel was to start, so a resumed stream skipped its backlog

**State:** fixed

A model-run tester of the connectors found it. A stream began with `after=start` while one channel was denied or stalled. Resumed by `Last-Event-ID` alone, that channel began 15 s before the first request, with no event.

**Cause.** The id held only a mark and a time for such a channel, and took the rest from the resuming request.

**Fix.** `Add` ties every position to the call, `Subscription.Positions` returns them, also for denied channels, and the id holds each different one once. Go programs can store them too. An older id still resumes as it did, since it lacks the start.

**Cost.** About 20 bytes of id for each different start that has no cursor yet. A peer of 0.3.0 refuses such an id.

**Tests.** `TestAReaderHoldsAllOfHistoryButTheGapsThatItWasToldOf`, `TestABookmarkKeepsTheStartOfEachChannelWithoutACursor`, `TestAnIDOfRelease030ResumesAChannelWithoutACursorAsOfItsTime`.
