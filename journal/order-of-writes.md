# The home decides whether a repeated write has been overtaken

## The problem

A write that has failed leaves no record at its home. So its repeat looks like a new write, and would overwrite one that the same client has made since.
Each client kept a list of its unsaved writes, and guessed from their outcomes which had been overtaken. Model-run testers found that both guesses were wrong, [in eight ways](bugs/repeats-clients-guess-order-of-writes.md). Two of them matter for the design:

- An acknowledgment was taken to mean "saved now", though it may answer the repeat of an old write. The client then said "saved" for a newer write that it never sent.
- An unknown outcome was taken to mean "not saved". No client can know that.

## The options

Only the last was built. The others were weighed on paper, so there are no numbers for them.

| option | why not |
| --- | --- |
| Put the number of the first try into the record, and have the home keep the highest for each entry and device | It is the plainest rule, and a repeat has a fixed size. But the number must outlast erasure, a clear, a refill, a force and a move, so the record, the index and the export all change, behind a feature level. The index lags, so a new leader could not judge at once. And the app repeats a write by its key alone, so the client must still remember the number. |
| Order by the writers' clocks, or compare the later write's stamp with the time of the first try | A first try is often made offline, where the clock can be days off. That is another guess. |
| Send the later write again first, to settle it | It may have been cancelled, and the client would have to keep its value. |
| Fail the repeat until the app has settled the later write | A queue that repeats in order never gets past its first write. |
| **The repeat names the later writes that are in doubt, and the leader looks them up** | The list grows with the doubts. |

## The design

The home already keeps every saved write's send key and a tag of its salt for 30 days, through erasures and refills. So nothing stored at the home changes, and no feature level is needed.

1. A write gets its number at its first try, and keeps it, saved or not.
2. An answer has `repeat` if the record has another salt than the attempt. Only an answer without it shows that this client has saved the write. Every earlier write to the entry is then overtaken, and its repeat succeeds at once, also offline.
3. A repeat waits in its lane for the later writes that are ahead of it. So it is stored, has its 12 s and keeps its place, as any write does.
4. Its attempts name each later write that may be saved, by key and salts. If the ledger has one, the leader answers `overtaken`. If one is in flight, the sender tries again. One that lands afterwards is in its right place. The salts keep an earlier run's or another device's record under that key from counting as later.

The leader judges before the log, so seats of different releases still apply alike. It does so after the write has been charged to its user's rate, which bounds the look-ups. Without TLS, the receipt of an `overtaken` answer covers the list, or anyone on the path could add to it.

We first let the leader set `repeat` in every answer. But a bridge of 0.9.0 drops the list and passes that flag on, which would have left a new client worse off than an old one. So the flag is set only if the attempt arrives with its `order`.

## Restarts

The TypeScript client stores its failed writes, and the latest saved write of their entries, with the removal of each from its outbox. So the order outlasts a restart at no further sync.

A Go peer with a folder appends notes to `writes-1.log`. We first meant to leave it out, since a sync before each first attempt would slow every write. But few writes need to wait for the log. We first noted an open write only after a second, and a tester killed the peer within that. The forgotten write's repeat then counted as the newest, so a newer one was called saved and dropped: half a memory was worse than none. Now a write is noted at once, with 10 ms between batches, and only failures are synced, in the background. A write that is noted while open counts as saved with any salt.

That still lost the order in a crash [just after an outcome](bugs/crash-after-outcome-forgets-order.md). So two kinds of write do wait for a sync: one that fails, before it says so, and the first that would overtake a failed one, before it leaves.

A peer that has just started does not know its user, and a folder can change users. So its writes are filed under nobody, and wait for the welcome. A first version looked under both names each time, and then missed the writes of the run before.

## What it costs, and where it ends

- Three bytes in each attempt of a write, and about 60 for each later write in doubt. An attempt names at most 128.
- With more, an attempt only looks 128 up, and the leader says by which committed time none of them was saved. Once that is past the lapse of their attempts, the client drops those doubts, and goes on with the rest. Each round takes 0.25 s, and counts as a write against the user's rate. The wait for the lapse can take 30 s, so a Go repeat can be refused first. A leader of 0.11.0 saves such an attempt, as it did before.
- A client remembers 50,000 unsaved writes and 10,000 saved ones. The repeat of an unsaved write that it has forgotten counts as new. `TestTheRepeatOfAForgottenWriteLeavesANewerValue` shows that, and is expected to fail.
- So does one from another device, or from a client that has restarted without a storage or a folder. [No home can mend that](bugs/forgotten-write-repeat-wins.md).
- An occasional write costs a Go peer with a folder two appends of about 200 bytes.
- On a WebSocket, a Go peer's write no longer leaves ahead of its first welcome, which costs that write one round trip.
- Through a bridge of 0.9.0, the guesses of 0.9.0's client remain: a later write in doubt counts as unsaved, and any answer counts as a save within its own run. We first let it overtake an earlier run's writes too, which dropped a write that the old client would have saved. So an answer now says whether it is `ordered`.
- An `overtaken` answer also settles the other repeats from before the first write that it named. Repeats that are all in doubt themselves still end one at a time, a few a second.
