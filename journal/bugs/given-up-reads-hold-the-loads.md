# One user's given-up reads held up everybody's history

**State:** fixed

**Found** by a model-run tester, on the real programs, with 200 ms between bridges. One user opened 12,000 channels and gave each read up. Others' reads were 6 s late, and at `--memory 256MiB` they failed for over 70 s after she had left.

**Cause.** A page's load waited for its turn, and then went ahead, even if all its readers had gone. [The fix for slow readers](slow-readers-pass-memory.md) had just cut a small bridge's loads from 64 at once to 8, however small the pages.

**Fix.** A load that nobody wants any more is dropped when its turn comes. The lower bound applies only while the last page had 32 KiB or more.

In one run of the tester's script, no read then failed, and the slowest took 1.5 s, as without her.

**Left.** Loads still go in the order of their arrival, and not lightest user first.

**Cost.** A small bridge again runs up to 64 loads at once while pages are small. The memory for that was not measured.

**Test.** `TestSmallPagesTakeAllLoadsAndNoneIsLoadedForReadsThatHaveGone`.
