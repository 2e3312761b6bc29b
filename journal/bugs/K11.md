# After a cut, the TypeScript client said `connected` to a bridge that had died during it

**State:** fixed

It was suspected from the same bug in Go, and a model-run tester of phones reproduced it (`phones-K11-connected-to-dead-bridge`).

**Cause.** A dead process's socket still delivers what the cut held up, and any frame counted as news. Those beats also set the client's idea of the network's time back.

**Fix.** After 3.5 s of silence, a primary is `stale` until it has answered a ping that left after the silence, and its beats set no clock. So is a standby that is promoted with a ping unanswered for that long.

**Cost.** One round trip before `connected`.

**Test.** "frames that a cut has held up do not make the client connected" in `stalls.test.ts`.
