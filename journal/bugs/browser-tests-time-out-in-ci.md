# Two browser tests each ran out of their 60 s once in CI

**State:** fixed

**Found** in two runs of CI on one commit: "a database that has lost posts says so once, however many writes have followed them" in one, and "while tabs come and go in mid-talk" in the other.

**Cause.** My first guess was the disk, since both sync many writes. With the profile in memory they took the same time, so that was wrong. They are short of processors.
Seven files ran at once on eight cores, each with a network and a browser. The tabs' test posts 120 times a second whatever the speed, so a slow run also has more to do.
It takes 8 to 10 s alone, 20 to 34 s beside four busy loops on two cores, and took up to 52 s beside a build. None of 76 runs hung or failed.

**Fix.** Half as many files run at once, and those two files run after the others. The tests and their limits are unchanged.

**Cost.** The browser tests run with less overlap, and the time that this adds was not measured. The product is unchanged.
