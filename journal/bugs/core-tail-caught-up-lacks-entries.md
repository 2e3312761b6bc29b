# A tail of state said `caught_up` while it lacked entries that were older than itself

**State:** fixed

**Found** by a model-run tester, in plain use. Twenty entries were replaced while a tail read a long history. At `caught_up` it had a value for none of them.

**Cause.** A tail passes over a value that has ended, since the write that ended it comes later. But its goal stayed at the shard's time of its first answer, and that write lay beyond it.

**Fix.** With state, the goal is the shard's time at the latest answer. A last answer does not count either if it ends before that time, as when a write lands between the bridge's choice of messages and its reading them. This works with older bridges too. Followers of one channel have no such event, and a listing reads by name.

**Cost.** A tail of state that is slower than the shard's writes is not caught up until it is quicker. An erased value has no name, so a bridge could not say more exactly whether the tail's filter would have chosen it.

**Test.** `TestATailIsNotCaughtUpWhileItLacksAnEntryThatWasReplacedMeanwhile` and `TestALastAnswerThatAWriteHasOvertakenIsNoCatchingUp`.
