# Beside a full disk that is behind the log, the loss of a second bridge stops reads

**State:** open

**Found** as a lead, and shown on hosts in one process and in simulation, not on the real programs. The other survivor's disk makes no difference: full, low or ample, no read was answered in 15 s.
With the full seat behind but within the log, reads were back in 2 s.

**Cause.** A new term confirms no read before it has a commit, which needs the full seat. That seat gets the entries that a commit needs, but never a snapshot. Any purge drops the log that it lacks.

**No fix was built.** A snapshot has no bound, and a write that fails ends the bridge, with its reads of other shards. It then cannot be cleared while the dead one is away. Reads would need a proof that takes no commit.

**Way out.** Free space on the full disk.

**Test.** `TestAFullDiskThatIsBehindTheLogLetsReadsOutliveTheLeader`, which is expected to fail.
