# A Go peer's post was saved behind one of its next run

**State:** fixed

A model-run tester of clients' records showed it, with packet loss between the peer's bridge and the leader while the peer restarted. [K4](K4.md) has the cause, the fix and its cost.

**Test.** `TestAnEarlierRunsAttemptIsNotSavedBehindTheNextRunsSend`.
