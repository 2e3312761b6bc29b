# A holder that has lost all its files waits for two bridges that know of the healing

**State:** fixed

**Found** in the design of [healing](../healing.md), which calls it a limit. A bridge has its seat by healing, and loses its data and its notes. If only one running bridge knows of that healing, the shard stalls until a second returns or a map records the holders.

**Cause.** The records of who holds a seat are not signed, so one bridge's word looks just like a stolen key's.

**Fix.** Holders have since come to [sign their records](../signed-holders.md), so one running bridge can prove where the shard is. That change mended this too, but the test kept its excuse, and this entry stayed open.

**Test.** `TestAnEmptiedHolderWithOneWitnessReturnsByItself` now fails where it used to skip.
