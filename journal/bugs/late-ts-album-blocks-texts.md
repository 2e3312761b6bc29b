# In TypeScript, pictures to one shard over a slow uplink are sent two or three times, and hold texts up for a minute

**State:** open

**Found** by a model-run tester of the later fixes, on the real programs.

**Cause.** As [in Go](late-album-to-one-shard-jams-slow-uplink.md): a lone home's own flight does not count against the link's room, and its pace takes every word for prompt. Attempts then expire in the socket.

**Tried.** Nothing yet. `takeTurn` in `sender.ts` should count that flight while an upload is slow.

**Test.** `test/known/run late-ts-album-blocks-texts`, which is expected to fail.
