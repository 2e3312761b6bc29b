# After a force, an unread count was too low

**State:** fixed

**Found** by a model-run tester who read the code. A user had read 5 posts, a force lost 2 of them, and 3 new ones came. The watch then gave a count of 6, so the user saw 1 unread post and not 3.

**Cause.** A read marker was only a count, and nothing said that the posts behind it were gone. We had called that a limit, although a head's ID has its epoch.

**Fix.** A watch holds back a head that may not continue from its last one, or from the marker that the program has given it. It asks the home about that place, as a subscription does about a cursor, and sends a `reset` with the last place that has survived. A stored marker is always asked about once, which covers a client that was away. The wire is unchanged.

The first fix checked each marker only once. The page's test then failed 3 times in 46, when the lost marker came back just after the reset, as one from another tab or device can. A reset now ends that memory.

Two other fixes were weighed. A count that never falls cannot work, since the survivor does not know what it lost, and users who had not read the lost posts would count them. Sending each epoch's last place with every head needs no question, but it needs stored counts for those places, and it misses rollbacks.

**What remains.** The home stores a count only for the head, so the reset's count is worked back from both the lost marker and the new head. With deletions on both ways, the unread count is a little too high. A running watch can also overlook a rollback that the seats missed. To notice that, every phone would have to ask about every channel that has moved at each reconnect, which is the load that a storm can least bear.

**Tests.** `TestAWatchResetsAMarkerThatAForceHasLost`, which failed first; "a watch resets a read marker" in `faults.test.ts`; "a lost read marker that is … hides no unread post" in `page.test.ts`; and `checkWatchReset` for HTTP.
