# An old join's denial ended a new subscription that a fresh grant allowed

**State:** fixed

A model-run tester of phones found it, over round trips of 300 ms.

**Cause.** A `Joined` names only its channel, and was taken for the answer to the last join.

**Fix.** A join's denial makes the channel ask for a grant and read. Only a read's denial is final, since a read has an ID.

**Cost.** A final denial of a live subscription can take one more round trip, and waits for a handler that has fallen behind.

**Test.** "the denial of a closed subscription does not end the next" in `remount.test.ts`.
