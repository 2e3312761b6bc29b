# On a slow uplink with a large buffer, TypeScript sends an album's first picture three times

**State:** open

**Found** by a model-run tester of the fix for [albums](late-ts-album-blocks-texts.md), at 80 to 200 kbit/s with a buffer of 30 KB. Texts wait 15 to 23 s, where a picture needs 8.

**Cause.** The bridge's words of progress pause for 1.8 s as the buffer fills. After 1 s the client takes that for a loss, and writes the picture to both links.

**Tried.** Nothing yet. An upload could count as going on for as long as its last known rate says that it needs.

**Test.** `test/known/run peers-ts-pause-triples-picture`, which is expected to fail.
