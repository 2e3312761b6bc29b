# Under `commonhall`, hosts that lack the time fall minutes behind, and posts are still accepted

**State:** partly fixed

**Found** on real hosts, at an eighth and at a sixty-fourth of the million.

**Fixed** are the loops that made it worse: [phones' dials](phones-dials-shut-the-door.md), [calls to a full bridge](relief-sinks-full-bridges.md), [a crawling snapshot](snapshot-crawls-behind-a-queue.md), [a starved peer's repeats](../starved-hosts.md), and [its dials](jammed-host-never-connects.md).

**Left.**

- Two-core bridges with 5,200 peers each cannot carry a frozen zone. They are then up to 173 s late, and are not steady 10 s after its return.
- Three-core bridges do the same with four times the posts. A home refuses by its own queue, so it goes on accepting posts whose readers wait at a door.
- A host of peers with half of its time stolen is up to 211 s late, and so are its peers' posts.

[The collapse](../the-collapse.md) has the figures.

**Cost.** In a model, the rule for phones' dials takes a crowd of about 9 s a third longer. The linked entries have the other fixes' costs.

**Tests.** `TestKnownShortages/K28` and [the test of K26](K26.md) are expected to fail. They show a starved host and accepted overload among native peers. The simulator has no phones, so only `shardline-lab rig` or real hosts show the rest.
