# A bridge on a narrow link never caught up after a plain restart

**State:** fixed

**Found** by a model-run tester of the operator's tools. With 6 seats on 2 Mbit/s, the link carried 46 MB for the 6 MB that were missed, and no seat was cleared.

**Cause.** Pings and heartbeats wait on the one group link behind up to 1 MiB of entries for each shard. Three things then threw work away. The link was closed after 4 s without an answer to a ping.
The seat called the roll again after 3 s without a leader, which voids all that is under way. And the leader repeated a probe, with its 1 MiB, for each heartbeat that was answered.

**Fix.** A bridge whose pings are overdue while data arrives answers for them, and its seats do not count that time towards a new roll call. The repeat of a probe of over 64 KiB carries no entries.
The tester's script now ends after 30 s and 7 MB.

**What failed.** The first form counted an empty repeat as that tick's entries. On a fast link its answer came within the tick, the real entries were dropped as a duplicate, and the follower never caught up. `TestFullDisks` and `TestFaultsOfOneBridgeUnderLoad` showed that.

**Cost.** A large probe that was lost takes one more round trip. A seat that needs a second roll call waits while a link is held up.

**Test.** `TestABridgeThatRestartsBehindANarrowLinkGetsWhatItMissedOnce`, which failed first, and also with the probes left as they were.
