# A sidebar without its messages

## The problem

An app that shows 200 channels had to subscribe to all of them. At 30 posts a second a model-run tester measured 134 MB an hour for that, and a wake took 8 to 15 s under Hermes, because it checked 400 signatures.
The unread count was wrong as well, since a difference of two `seq`s counts deletions. The same tester found 10 MB an hour for polling heads every 5 s, and 66 with previews.
Joining without pushes cost 1.4 MB an hour, which we took as the floor.

## What travels

| option | verdict |
| --- | --- |
| Join without pushes, and read the heads in beats | It exists, and has the floor's bytes. But it has no ID, count or preview, each bridge must take and seal every payload of the channel, and each watch is a full membership with a place in a mesh. Not built further. |
| The client polls heads | Each poll is a quorum check at each home, and repeats every name. Rejected on the 10 MB above. |
| The bridge polls the homes for all its watchers | A lookup on disk for each channel and bridge each time, though nearly all have not moved. Not built. |
| **Seats push summaries, and bridges pass the changed ones on with their beats** | Chosen. |

A bridge keeps no list of a channel's watchers. It keeps a version with each summary, and 24 bytes for each watch, and compares the two at a beat. A list would make a post in the town square cost a step for each watcher, 16 times a second.
The comparison costs a step for each watch every 1.6 s, whatever is posted.

Channels go by small numbers, and a frame holds its numbers, IDs and counts as three packed lists. By arithmetic, a nested message for each head would have come to 3.1 MB an hour with evenly spread posts, just over the target of 3.
A number can be given to another channel while news of the first is on its way, so each frame names the last request that the bridge had seen.

Heads have no seal. No relay carries them, so the link vouches for them, as it does for a read's ranges. One signature a frame was the alternative. That is a signature for each phone and beat at the bridge, and it would guard only against whoever ends the TLS.

## What it costs

`npm run bench:watch` has 200 channels and 30 posts a second of about 1 KB, 16 of them in one channel. It counts both directions, and adds the headers of TLS, TCP and IP by arithmetic. These are three seeds of 60 s, and one with the posts spread evenly.

| MB an hour | uneven | even |
| --- | --- | --- |
| An idle client | 0.45 to 0.47 | 0.44 |
| **Watching** | **1.36 to 1.38** | 2.27 |
| Watching with previews | 11.3 to 11.6 | 22.1 |
| Subscribed to all | 152 to 157 | 151 |

The slowest count took 2.0 s. Previews miss the 3 MB: 14 posts a second fall in quiet channels, where nothing merges, and 160 bytes of each are 8 MB already. One preview for each channel in 10 s was proposed.
By arithmetic it would save about a quarter here, and would break the 5 s, so we left it. An app can ask for previews of only the channels in view, with a second watch.

A watch can now choose the size of its previews, and a preview leaves out its ID where that is the head's. These are three seeds of 40 s.

| previews | MB an hour |
| --- | --- |
| 160 bytes, without the ID | 10.4 to 10.9 |
| 40 bytes | 4.3 |
| 20 bytes | 3.1 to 3.2 |
| 40 bytes, for a fixed 15 of the channels | 1.7 |

So previews of all 200 still miss. The 3 MB leave about 33 bytes for each one, and the user's name and the framing take half of that. We did not try compression: it would cost the bridge a call for each phone and beat, and gains nothing on encrypted posts.

Under Hermes, 200 heads took 37 to 59 ms on an open link. In one pair of `commonhall` runs with 1,000 peers and 70 ms round trips, the bridges took 0.883 cores with 50 watched channels a phone, and 0.892 without any.
Each made 839 writes a second, against 843. The slowest delivery was 4.1 s with watching and 2.9 s without. One pair cannot say whether that is chance.
The 1.4 million heads were all exact, and took 1.2 s in the median and 4.8 s at most from the post's sending. A watcher is up to a beat behind a subscriber, so it has that much less room in a storm.

## Getting within 5 s

The first version took a summary only together with its seat's quorum-backed word, and told peers only at beats. That seemed the simplest safe rule, and held at 2 ms round trips. At 300 ms the simulator found it late:

| step | a frozen bridge | a force, which leaves no leader for about 3.5 s |
| --- | --- | --- |
| The first version | 5.6 s | 9.5 s |
| Tell at once when a stalled home is back | 5.4 s | 7.9 s |
| Take a summary that is later than the last without waiting for the word, and send summaries while there is no word | 3.9 to 4.0 s | 7.3 to 9.3 s |
| Do so across a change of epoch too | | 6.9 to 7.8 s |

The first two rows are one seed, and the others four to eight. A later summary is safe without the word, since a seat applies only what is committed. Only a first summary, or one that goes back, needs it.
One trace also showed a peer that left a stalled bridge waiting 0.7 s for a quorum check that it did not need. A peer now names the head that it has even when that is stalled.
That seed had two seats which each lacked a different home, so a peer that watches both must find the third. It took 5.7 s before that change, and was told of the stall after 2.9.

Another seed took 5.3 s when a bridge was cut from its peers. An ack had come just before the beat was due, and the peer counts silence from any frame, so it waited a whole beat more.
News that is half due now rides on acks too.

Our own check hid the first row for a while: it compared the slowest count before it had worked that out. We saw it only because the test also logs the figure.

## One count on every seat

The count lies beside the channel's head, so it outlasts retention, and snapshots, spares and backups carry it. It holds the records that are not posts, so a channel without deletions is stored as before.

The hard part was the upgrade. Earlier formats had no count, and under retention each seat may have swept another part of what had expired. If each counted the deletions that it still had, a failover could change a count for good.

| option | verdict |
| --- | --- |
| Count every older record as a post | Wrong for every store without retention, which is the default. |
| Let seats adopt the highest count when they compare heads | They would differ until then, and for as long as a seat is vacant. |
| Begin counting when the feature level rises | That needs all three seats, and counts would jump. |
| **Records from before the last cutoff that an earlier format logged count as posts** | Chosen. It depends only on the log. |

New entries log their cutoff under another field number, so a seat that lagged can tell the old ones, and takes what they expire out of its counts. A seeded test upgrades seats at every lag and state of sweeping.

## The design in short, as of 0.11.2

A channel's home sends its head, count and preview to each bridge whose peers watch it, at most once a tick (400 ms by
default). The bridge adds what has changed to each peer's regular heartbeat, at about 20 bytes a channel. So a post causes
no work for each watcher, and watchers do not count toward the audience by which
[a channel's rate is limited](../docs/overload.md#limits).
