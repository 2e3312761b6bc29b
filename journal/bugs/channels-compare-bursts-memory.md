# With many channels, one restart takes all three bridges over their memory at once

**State:** open

**Found** by a model-run tester of channels, on the real programs. With 700,000 channels in one shard and `--memory 512MiB`, the comparison after a restart took all three bridges to between 787 and 876 MiB.

**Cause.** A comparison holds every channel's mark several times, outside the budget. So does a refill.

**Fix.** None has been tried. Marks are already sent in the order of their names, so both sides could go through them a packet at a time. The asker would need the answer's stamp ahead of the marks, which takes an optional field in `Marks`. The recount of tallies must then work a packet at a time too.

**Test.** There is none yet.
