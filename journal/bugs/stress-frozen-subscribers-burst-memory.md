# Pictures for frozen subscribers took a bridge past its `--memory` before it had dropped them

**State:** fixed

**Found** by a model-run tester of load, on the real programs. 3,500 frozen leaves were offered 360 pictures in 4 s, and bridges with `--memory 256MiB` peaked at 295 to 386 MiB.

**Cause.** A link that was chosen to be cut off stopped counting at once, but held its bytes and took more until three goroutines had run. Each backlog was also one slice that was copied whenever it grew.

**Fix.** A link asks for room before it copies. One that has been cut off gets none, and counts until its writer has let go. All links together never pass the room by more than an eighth. A backlog is a list of chunks that are never moved.

**Cost.** While that eighth is spent too, a sound link whose kernel cannot take a whole write is closed as well. Its peer catches up by cursor.

**Test.** `TestLinksThatHaveBeenCutOffCountUntilTheirBytesAreFree`. Without the fix, links with 8 MiB of room held 51 MiB.
