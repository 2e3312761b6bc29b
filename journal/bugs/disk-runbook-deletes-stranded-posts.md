# The runbook for a bad disk deleted a bridge's stranded posts, and the check passed

**State:** fixed

**Found** by a model-run tester. Twenty acknowledged posts went with the old data folder.

**Cause.** Nothing outside that folder remembered them.

**Fix.** The bridge notes beside its witness which files have due posts. While one is missing, `network check` fails and says how to put it back. `recover --give-up` accepts the loss. The runbook says to recover first.

**Cost.** The check also fails if another bridge had the same posts, until they are given up.

**Test.** `TestPostsThatGoWithADataFolderAreMissedUntilTheyReturnOrAreGivenUp`.
