# A browser's 0.1.0 storage opened once after the upgrade and never again

**State:** fixed

**Found** by a model-run tester of the TypeScript client. The second `open` rejected with `DataError`, and the posts of the first were never saved.

**Cause.** `IDBKeyRange.bound` throws at an empty range, where the other storages answer with nothing. The list of unclaimed posts is often such a range.

**Fix.** `IndexedDbStorage` takes an empty range for empty, in reads and removals. Storages that were stuck open again.

**Cost.** None.

**Test.** Every step of the storages' shared contract (`support/storage-contract.ts`) reads and clears an empty range.
