# The TypeScript client's storage, its user and its denials

## A folder that outgrew its one log

`FileStorage` read its whole log into memory, and copied all of it at each first write. Written at 356f9af with 39,000 values of 60 KB,
it failed at 2.2 GB in the middle of such a copy, and then never opened (`ERR_FS_FILE_TOO_LARGE`). A storage of 256 MiB took 338 MiB to open.

| option | for | against |
| --- | --- | --- |
| LevelDB or SQLite | Flat memory, a quick start, a lock | A native package for every user, browsers' too. Moving 2 GiB needs 2 GiB of disk. LevelDB drops a damaged log's end in silence |
| Sorted pages, with a directory in the log | Flat memory, a quick start | The same move. With 2,000 channels each checkpoint rewrites 2,000 pages |
| Bounded logs, keys in memory (chosen) | The old log becomes the first of them, by a rename. The crash and damage tests carry over | Memory grows with the number of entries, and `open` reads every file |

Only the last was built; the others were turned down by reasoning. That 2.2 GB folder now opens in 3.4 s and 160 MiB, tsx included, and its first write takes 7 ms and 156 bytes.

A wrong guess: after a crash in a change of head, any draft was taken as proof that the newest sealed log was the head. The seeded test then lost the head
of a folder that had a draft, and the storage went back in silence. A draft now names the log that it follows.

## An index on the disk (format 3)

Bounded logs still held every key in memory and read every file to open. The logs stay, and the keys now go into a B-tree whose pages are never changed, and lie in the logs too.
Writes only append, and are kept in a small map. A change of head merges that map into the tree. Each page's parent knows the weight and the oldest log below it, so there is no table of live bytes.

| option | why not |
| --- | --- |
| Change the tree at each write | A write would have to read, and could fail after its append. Opening would read a page for each write in the head |
| Sorted tables with the values in them | An old folder would have to be copied whole |
| Several sorted indexes, merged in the background | More files and states for the crash tests, for write rates that a device does not have |

`bench/storage.ts`: 2,000 channels take turns, with one entry of 300 bytes for each message. One busy core; the peak includes tsx, at about 100 MiB.

| keys | | open, ms | first write, ms | heap, MiB | peak, MiB | disk, MiB | filling, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100,000 | 0.2.0 | 835 to 1,090 | 2 to 4 | 26 | 177 | 41 | 2.7 |
| | now | 164 to 200 | 2 | 11 | 118 | 43 | 4.6 |
| 1,000,000 | 0.2.0 | 11,700 to 12,600 | 2 to 3 | 164 | 343 | 419 | 30 |
| | now | 80 to 118 | 19 to 21 | 9 | 112 | 515 | 53 |

The price is in writing: 1.7 times the time, and a change of head took up to 0.7 s where it took 0.4. With 8,192 keys to a head and a read for each page it was 4.6 times, and 1.5 s.
The first opening of 0.2.0's folders took 1.8 s and 20 s, with a heap of 10 MiB, peaks of 194 and 229 MiB, and 1 and 28 MiB more disk. So that one opening does need disk in proportion, 7% here.
Avoiding it would mean eating the old logs during the conversion, and a log of format 1 from its end. That was not built.

The benchmark found an older fault: a batch that put one array twice held its bytes once, and the second value was then reported as damaged. The client never did that.

## The lock

A process ID means nothing across containers: both were process 1, and each took the other for its own dead forerunner. A heartbeat (`proper-lockfile`) gives a
frozen holder's lock away. `fs-native-extensions` has `flock`, but no build for musl. So on Linux each holder listens on a socket in the folder, which the kernel closes
with the process. That does not reach across machines on a network file system. The branch for macOS and Windows has not been run.

## Whose storage it is

Only a grant names the user, and an app must start offline. Waiting for the grant in `open` would have hung a start for 15 s on a dead network; not waiting would
have shown one user's messages to the next. So `open` waits 1 s, `stored` waits for the call, and the `user` option does away with both waits.

That left storages that name no user, which went to their first opener. A new one now takes no post before it knows its user. For an old one, what could name the owner?

| evidence | verdict |
| --- | --- |
| Grants | Never stored |
| The pass | Signed over the device's key alone, and a leaf has no tickets |
| Stored messages with the device's key | Used, if they name exactly one user. It works offline, and refuses another user at `open` |
| The same on the network, in the held posts' channels | Used, for bots that never subscribe. Only the first client may ask, and it leaves its own posts out: they would prove it the author |
| The `user` option | No: the wrong user passes it too |

With none, refusing the storage would lose its posts, and so would dropping them. So they are held until the app decides. Evidence is not proof: if 0.1.0 let a second user queue a
post, and no message of that user's is found, it passes for the first one's.

## Denials

Three faults had one cause: a denial was final though it only said that the bridge had an old grant. The client had guarded against one case, a grant that had run
out, by dropping its links when its own clock said so, and a stepped clock then threw a good grant away. Now a denial is final only under a grant that was asked for
after the request was made. That deleted the guard. The mark is taken when the app calls, not at the first denial, so one call of the backend settles 200 denied posts.

## Phones

A background state could keep a link with rare beats, or keep none. Phones' systems close idle sockets anyway, and a new link is quick enough, so it keeps none.
From `foreground` to the newest 50 of 300 missed messages, on real bridges behind 10 Mbit/s and 80 ms, on a busy machine:

| bridges | wakes | ms |
| --- | --- | --- |
| All well; one wake came after two minutes | 5 | 283 to 631 |
| The last primary frozen | 5 | 299 to 888 |
| That bridge killed | 4 | 285 to 336 |

No frame, dial or call of the backend came while it was quiet.

A hidden tab's clock could come from a worker, but that needs a script URL and a wider Content Security Policy. Chromium throttles to once a minute only
timers that timers have set, so a message between each two is enough.
