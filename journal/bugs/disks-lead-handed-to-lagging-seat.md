# A leader hands the lead to a seat that is far behind in applying, and the shard stalls

**State:** fixed

**Found** by a model-run tester of disks, on the real programs.

**Cause.** A leader checked only its heir's log, and the heir cannot settle before it has applied that.

**Fix.** [The same](store-slow-reading-leader.md): a seat that is behind in applying says that it is reluctant.

**Cost.** The first seat gets its lead back 30 s after it has caught up, if that was slow.

**Test.** `TestASeatThatIsFarBehindInApplyingIsNotHandedTheLead`, which failed first. The find holds.
