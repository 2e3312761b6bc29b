# One user's malformed frames take a bridge far past its `--memory`

**State:** fixed

**Found** by a model-run tester, on real bridges with `--memory 256MiB`. One user's links sent one frame again and again for 3 s. Each figure is a bridge's peak in one run.

| frame | 8 links | 32 links |
|---|---|---|
| 2 MB in an unknown field, as the control | 146 MiB | 181 MiB |
| 2 MB in a packed list of zeros | 206 MiB | 472 MiB |
| The same, from guests without a grant | | 273 MiB |
| A `Tail` of 30 KB with 15,000 nested `ends` | 395 MiB | 459 MiB |

**Cause.** `survey.walk` counts a packed list as one part, although each of its bytes can decode to eight. `startTail` passes a place on without checking its `ends`, of which a true one has four at most.

**Fix.** A frame has at most 262,144 packed varints, which decode to no more than a frame's size, and its parts nest at most 16 deep. A `Tail` has at most four ends, which have none. All are checked as a frame is decoded. The tester's runs were not repeated.

**Test.** `TestAFrameThatWouldSwellInMemoryIsRefusedAndTheFullestTrueOneIsNot` failed first, for each of its four bad frames.
