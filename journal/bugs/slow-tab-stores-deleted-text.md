# A slow tab stored a message's text after another tab had been told of its deletion

**State:** fixed

**Found** by a model-run tester, in Chromium. `stored` then served it.

**Cause.** The early erasure reached only the steps that had been taken.

**Fix.** The archive remembers the deletion until a step brings the message. That also replaces the second erasure after a client's own deletion.

**Cost.** The archive keeps the ID and `seq` of each such message in memory. That was not measured.

**Test.** "a slow tab does not store a text whose deletion another tab has been told of", in `tab-turns.test.ts`.
