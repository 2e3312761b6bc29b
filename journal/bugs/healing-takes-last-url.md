# Healing could leave browsers no bridge at all, for good

**State:** fixed

**Found** by a model-run tester. Three bridges with URLs were away in turn, and spares without URLs took their seats. `network check` gave no warning.

**Cause.** A shard's first URL never counted as a gain, on the assumption that browsers have another shard.

**Fix.** It counts while no shard has one, and the commands warn of that state. That costs two moves. Parting zones still comes first.

**Left.** While another shard serves browsers, one that has lost all its URLs gets none back. Nothing tells it from a shard that the operator meant for Go peers.

**Test.** `TestANetworkThatBrowsersCannotReachGetsSeatsForThem`, which failed first.
