# A sync that failed during a copy hung the bridge for good

**State:** fixed

**Found** by a model-run tester, who made a newcomer's syncs fail while it copied a shard. The bridge closed its links and stayed, with `/livez` at 200, and SIGTERM did nothing.

**Cause.** After a failed write the store parks its caller for ever, since Pebble would otherwise report the write as done. The bridge then tried to close tidily, so everyone who waited for such a caller needed a guard, and several had none.

**Fix.** A failed write now calls `Folder.Halt`, and the program exits with that reason without closing anything. The store already survives a kill. All the guards are gone. A following backup does the same.
Only a recovery's scratch database still fails without ending the bridge, which would otherwise meet the same full disk at every start.

**Cost.** A backup that is running sees its connection close, and the reason is in the bridge's output.

**Test.** `TestAnyFailureOfTheLogHaltsTheStoreWithoutAPanic` and `TestFailedSyncsAreFatalAndNeverAcknowledged`.
