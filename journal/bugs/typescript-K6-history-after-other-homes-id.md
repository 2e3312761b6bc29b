# After a rollback, a TypeScript `history` call after one ID reset only the channels of that ID's home

**State:** fixed

It is the TypeScript side of [K6](K6.md), found by reading when that was fixed in Go.

**Cause.** A home takes another's ID for a mere time.

**Fix.** Once the ID's own home shows a rollback, the other homes are asked about it as one of their own. Subscriptions begin from cursors, and needed nothing.

At first each client did that itself, which worked only if the call had a channel of the ID's home. The peer's bridge now does it for all clients (`internal/bridge/foreignids.go`), and both copies are gone.
A home marks a span whose ID is another's and lies in one of its gaps. Only then does the bridge ask the ID's own home, under any channel name that belongs there.

**Cost.** One more call between bridges for an ID that lies in a gap, and two after a rollback. If the ID's home is silent for 2.5 s, the channel is unavailable until it answers. What [K6](K6.md) says of times holds here too.

**Tests.** "a history call after another home's ID is reset" in `rollback.test.ts`, on real bridges, has replaced the model's test. `TestARollbackResetsEveryChannelOfAReaderAfterOneShardsID` has the same for Go.

**A cursor with only a number.** A build from before 0.1.0 could store one with neither time nor hash, and a rollback gives its number again. It used to get its time at its first use, which skipped messages
if a rollback had come first. It now gets one `reset` to the channel's start, since nothing can prove it. That replays the channel once, also on a sound network. No release stores such a cursor.
Tests: "a stored cursor with no time and no hash" in `losses.test.ts`, which had been expected to fail, and `old-cursor.test.ts`.
That file, and one case of "a storage from before cursors had times" in `store-faults.test.ts`, had demanded the old behaviour. They now demand the one `reset`, and the messages after it.
