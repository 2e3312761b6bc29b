# A client that may tail made a bridge keep 57 bytes for each that it sent, without bound

**State:** fixed

**Found** by a model-run tester of access, on the real programs. A link that opened as a following backup sent eight packets of a million empty marks, and a bridge with `--memory 512MiB` grew to about 950 MiB.

**Cause.** A following backup's link used code that was written for trusted seats. It decoded packets without a bound on their parts, and kept all marks until the turn ended. Such links had no limit on their number, and their queues counted against nothing.

**Fix.** A backup's packets have the same bound on parts as a frame. Its marks may take twice what the seat's own would, and 4 MiB more. One user may have eight such links to a seat, and their queues count as backlogs. The find's bridge now stays at 49 MiB.

**Cost.** A ninth following backup of one user is refused as overloaded. A seat lists its channels once more when a backup connects. A backup with over twice the shard's channels and about 10,000 more is refused with that reason. It could not have followed that shard anyway.

**Test.** `TestAFollowingBackupCannotMakeASeatHoldWithoutBound`.
