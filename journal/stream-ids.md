# Short ids for streams of many channels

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
