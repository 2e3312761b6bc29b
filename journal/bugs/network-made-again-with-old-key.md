# A network that is made again with its old key takes over the old one's retention

**State:** fixed

**Found** by a model-run tester, on real processes. A trial network had a retention of 2 s. Its data and `network.map` were deleted, and `network create` made a network without retention in the same folder.
When a peer of the trial connected, all five of the new network's messages were deleted. Release 0.7.0 lost them too.

**Cause.** `network create` used the `network.pem` that it found. Both networks' facts then had good signatures, so the bridges merged what the old peer showed them.
The error for a folder that had lost its map even advised that command.

**Fix.** A key signs one first map. `network create` and `up` refuse a folder that has a network's key and no map, and every command says to copy the map from a bridge. The key is written only once the draft has proved valid, so a refused command can be repeated.

A fact that names the first map was weighed too. It would not be enough, since anybody can pass on the other facts without it, and a peer of the old network could still never join the new one.

**Test.** `TestALostMapIsNotMadeAgainWithItsKey`.
