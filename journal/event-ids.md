# The id of a server-sent event

**Problem.** `Last-Event-ID` must resume a stream of many channels exactly, on any peer, and the id is repeated in every
message event.

| option | size for each channel | why not |
| --- | --- | --- |
| A session number kept by the peer | none | It dies with the peer, and is no good on another. |
| The last message's ID | none | Channels have different homes, so a later event can carry an earlier ID. |
| Names and cursors | the name, and about 3 bytes | It is longer than the message at a few dozen channels. |
| A short hash of each name, and cursors | 5 to 7 bytes | It would survive a change of channels, but a collision would resume at a wrong place unseen. |
| **One digest of the sorted names, and cursors** | 1 to 3 bytes | |

The sizes are arithmetic; only the last was built. A request that resumes names its channels again, so the id needs only
to prove that they are the same set. If they are not, the answer is `400`, and `POST /v1/events` takes a place for each.
`ready` carries an id too: without it, a client cut off before its first message would start again from a later "now".

The price is that a stream of 2,000 busy channels spends about 6 KB on each id. Each cursor's time has since
added 2 to 5 bytes a channel, by arithmetic: see [rollbacks](rollbacks.md).

**Missed at first:** `tail` could not resume once one of its channels was denied, since the request was refused whole and
the id fitted no smaller set. It now asks for each channel's head to find the denied ones, and narrows its id to the rest.
Keeping a cursor for each channel instead would mean parsing every message that `--json` only copies; that was not built.

## Short ids for streams of many channels

Each event's `id` must resume all of a stream's channels exactly, on any peer, so it cannot refer to anything that a peer
remembers. It listed every channel's cursor: in a catch-up of 500 channels, 452 of 519 MiB were ids.

| option | verdict |
| --- | --- |
| An id only on the last event of each write | A client cut off in mid-write gets messages twice. |
| An id that names a checkpoint in the peer | Does not resume on another peer. |
| Tighter varints | A cursor needs its time to notice a rollback, so it stays at 3 bytes or more. Not built. |
| gzip | Saves nothing for the client that parses the ids, or that does not ask for it. Not built. |
| **Levels**: one message ID for each home, and a bit or two for each channel that has had exactly its messages up to there | Built. |

With 500 channels of 40 messages on 4 shards, resumed six times, an id went from 1,014 bytes on average to 159, beside 422 of data.
The gain shrinks with more homes, since each costs about 10 bytes a level. A channel that starts from its own cursor keeps that until it has caught up.

The first try looked for the level in the background, and gained nothing (1,021 bytes): the answers queued behind the pages, and the
catch-up was over before they came. A catch-up now pauses for the look.

The price is that a level is checked as an `after` is. After a forced epoch it can give a `reset` to a channel that lost nothing.
Streams of up to 32 channels keep plain cursors.
