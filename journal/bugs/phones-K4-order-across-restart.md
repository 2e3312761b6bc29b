# A TypeScript client's post was saved behind one of its next run

**State:** fixed

A model-run tester of phones showed it, with no storage and an uplink that stalled for 8 s. [K4](K4.md) has the cause, the fix and its cost. The same fix covers a lead from a review: cancelling a restored post set no barrier against the attempts of the earlier run.

**Test.** "a post of a run without a storage is not saved behind the next run's" in `keys.test.ts`.
