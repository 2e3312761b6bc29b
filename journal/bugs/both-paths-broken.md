# A far peer whose paths to both its bridges break is late

**State:** open

**Found** in simulation. It was listed as a limit.

Over 300 ms round trips, an eighth of the peers were cut off from two of their three seats. In 3 of 5 seeds a delivery took 5.9 to 6.5 s. Nothing was lost.

**Cause,** by reading. The waits add up: for the silent primary, for the silent standby, and for a new link's handshakes.
Two related waits are [the price of telling slow bridges from dead ones](../slow-is-not-dead.md#what-it-costs), and have no test. A peer whose path breaks while both its bridges are congested stays until that ends, or for 10 s more. One with no standby is late if its overloaded bridge freezes, and the next one that it dials is frozen too.

**Left.** No fix was tried.

**Test.** `TestKnownFarPeersOutliveTheLossOfBothTheirPaths` is expected to fail.
