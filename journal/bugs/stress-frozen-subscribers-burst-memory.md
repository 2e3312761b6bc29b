# Pictures for frozen subscribers took a bridge past its `--memory` before it had dropped them

**State:** fixed

**Found** by a model-run tester of load, on the real programs. 3,500 frozen leaves were offered 360 pictures in 4 s, and bridges with `--memory 256MiB` peaked at 295 to 386 MiB.

**Cause.** A link that was chosen to be cut off stopped counting at once, but held its bytes and took more until three goroutines had run. Each backlog was also one slice that was copied whenever it grew.

**Fix.** A link asks for room before it copies. One that has been cut off gets none, and counts until its writer has let go. All links together never pass the room by more than an eighth. A backlog is a list of chunks that are never moved.

That alone failed: the bridges still peaked at 300 to 315 MiB. A heap profile showed 78 MB of backlogs, over half of what the collector is allowed, and 31 MB in links' queues. So budgets under 640 MiB now give backlogs less than a quarter, which brought 253 to 305 MiB. And the first 128 links of a round now share a large run, where each had its own copy.

**Cost.** Backlogs have 32 MiB at `--memory 256MiB`, and 117 at 512. While that eighth is spent too, a sound link whose kernel cannot take a whole write is closed as well. Its peer catches up by cursor.

**Test.** `TestLinksThatHaveBeenCutOffCountUntilTheirBytesAreFree`. Without the fix, links with 8 MiB of room held 51 MiB. `TestALargeRunIsNotCopiedForEachOfAFewLinks` covers the queues.
