# A following backup of an earlier release spoilt its own folder

**State:** fixed

**Found** by a model-run tester, who let a 0.8.0 backup follow new bridges and wrote three values of a channel's state. The backup said that it was ready. After its upgrade it exited for damage, and bridges that were restored from its folder set all of it aside.

**Cause.** Seats stop at a feature level that they lack, but nobody asked a backup for its level. It stored a state log under the keys of a channel's posts, where the new release does not look for it.

**Fix.** A backup names its release's level. The seat compares that with the shard's before every page and parcel, so a rise in mid-round counts too. A backup that lacks the level gets nothing more, logs that it needs an upgrade, and is not ready.

**Cost.** A following backup must be upgraded before the last bridge, or it lags until then. Deletions do not reach it meanwhile.

**Test.** `TestABackupThatLacksTheShardsLevelWaitsForItsUpgrade`.
