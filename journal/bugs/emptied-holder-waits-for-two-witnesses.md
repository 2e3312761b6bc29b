# A holder that has lost all its files waits for two bridges that know of the healing

**State:** open

**Found** in the design of [healing](../healing.md), which calls it a limit. A bridge has its seat by healing, and loses its data and its notes. If only one running bridge knows of that healing, the shard stalls until a second returns or a map records the holders.

**Cause.** The records of who holds a seat are not signed, so one bridge's word looks just like a stolen key's.

**Not tried.** Each change of holders could carry the signatures of the holders before it. That is a new stored and sent format. Trusting one bridge would let one stolen key do what now [takes two](two-stolen-keys-misdirect-a-shard.md).

**Test.** `TestAnEmptiedHolderWithOneWitnessReturnsByItself` is expected to fail. `TestAnEmptiedHolderWithOneWitnessReturnsOnceTheMapRecordsTheHolders` shows the way out.
