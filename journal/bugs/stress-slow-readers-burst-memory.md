# A few hundred slow readers of history took a bridge to twice its `--memory`

**State:** fixed

**Found** by a model-run tester of load, on the real programs. 600 peers on links of 1 Mbit/s each read 20 screenfuls at once, and bridges with `--memory 256MiB` peaked at over 500 MiB.

**Cause.** A read loads its page and then waits with it for its link. The cache evicts the page, but the read still holds it, and nothing counted that. Tails' answers were likewise bounded only for each link.

**Fix.** Pages and tails' answers that wait share an eighth of `--memory`. A page counts once, however many reads hold it. When half of the room is taken, a link that has something waiting is refused further reads, with a hint. When all is taken, the answers that have waited longest end with the same hint, and their peers go on from their cursors.

**Cost.** Reads and tails can now end as overloaded on a bridge that is short of memory. The clients ask again by themselves. With the default 4 GiB that begins at 256 MiB of distinct waiting pages.

**Rejected, without a trial.** Taking the link's turn before the load would make a peer's reads pay the way to the home one after another, also in calm. Making new reads wait for room would let frozen readers keep everybody out for 30 s.

**Test.** `TestPagesThatWaitForSlowLinksKeepToTheirRoom`.
