# Deleted text outlasts its 5 minutes in data that a bridge has set aside, and on a seat that is away

**State:** open

**Found** in the design. The test shows it for a `damaged-N` folder.

**Cause.** A bridge never changes what it has set aside, since that can be the only good copy. A seat that is away has not heard of the deletion.

**Tried.** Nothing yet. A `damaged-N` folder could go once the seats have proved that they hold all that it could. No fix can reach a disk that is not running.

**Test.** `TestDeletedTextLeavesTheDataThatABridgeHasSetAside`, which is expected to fail. It looks when the text has left that bridge's own database, and does not wait the 5 minutes.
