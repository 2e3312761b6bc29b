# Deleted text outlasts its 5 minutes in data that a bridge has set aside, and on a seat that is away

**State:** partly fixed

**Found** in the design.

**Cause.** A bridge never changed what it had set aside, since that can be the only good copy. A seat that is away has not heard of the deletion.

**Fix.** A bridge deletes a `damaged-N` folder once it is proved spare. The folder cannot say what it holds, so the proof covers every shard. One with a seat here needs three seats that are cleared and
current, and have the same heads. Any other needs what a former seat's data needs: a quorum's answer, and no move under way. What a force has lost may be in the folder alone, so a sound database keeps
`epochs.1` among its files, which says that it holds nothing from before the map's epochs. In a network that was ever forced, only a folder whose note fits the present map goes.

The witness was the first idea for that note. It moves on as the seat refills, and says nothing of a backup on a rebuilt host.

**Cost.** The folder is no longer there for a look at the damage, unless it is renamed at once. One stalled shard, even another's, keeps it.

**What is left.** No fix can reach a disk that is not running. A folder from before a force stays, with a warning in the log, since only the operator can say that its messages are not wanted.
In a forced network, so does one that release 0.4.0 set aside, or whose note was damaged too.

**Tests.** `TestDeletedTextLeavesTheDataThatABridgeHasSetAside` failed after 90 s without the fix. `internal/home/group/aside_test.go` has the cases in which a folder must stay.
`TestDeletedTextLeavesASeatThatIsAway` is expected to fail.
