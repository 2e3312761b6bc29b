# A trim beside `shardline erase` left the erased user's entries counted

**State:** fixed

**Found by** a model-run tester, with entries of over 35 days and no fault. The counts stayed too high, and differed between bridges.

**Cause.** Applying a deletion erases the value before the index takes it. The trim took any erased record for ended and deleted it, and the index then could not tell which entry the deletion meant.

**Fix.** A trim stops at any record that the index lists, with its text or without. The upgrade builds each index afresh, which mends the counts.

**Cost.** A few lookups for each erased record that is trimmed. **Test.** `TestATrimLeavesWhatTheIndexStillLists`.
