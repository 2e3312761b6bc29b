# With the first of two name servers silent, the client under Node never connected

**State:** fixed

A model-run tester of phones found it.

**Cause.** Each dial looked its name up anew, and was given up before the answer. Node runs two lookups at a time and cannot cancel one, so their queue only grew.

**Fix.** Dials share one lookup for each name, whose answer is kept. A dial that has an earlier answer waits 250 ms for a fresh one, as in Go. A `WebSocket` class that the app passes does its own lookups.

**Test.** `lookup.test.ts`.
