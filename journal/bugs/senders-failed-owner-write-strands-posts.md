# One failed write at a device's first start stranded its later posts, and left the storage to any user

**State:** fixed

**Found** by a model-run tester of the fixes to the device's storage. Before [K1's fix](leads-K1-post-under-other-users-name.md) the network's history hid half of it.

**Cause.** The write that names the storage's user was not awaited, and was repeated only at the next grant. Posts were stored meanwhile, so the next run took the storage for one of 0.1.0.

**Fix.** That record leads every write that is more than a removal, until it is stored.

**Cost.** None.

**Test.** `store-faults.test.ts`, "a storage that failed to record its user takes no post without that record".
