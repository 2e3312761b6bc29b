# A dead bridge in the map let an abandoned folder be handed in

**State:** fixed

**Found** by a model-run tester. A force replaced two dead bridges, which stayed in the map. A second force set the shard back, while a seat had the abandoned history in a `damaged-N` folder. A third restored a backup and named that seat. All 10 abandoned posts came back.

**Cause.** One number said from which epoch on all the named bridges hand their folders in, and the dead ones kept it at the first.

**Fix.** The map has such an epoch for each named bridge, and a later force carries it over.

**Not taken.** Raising the one number would pass over the folders of a dead bridge that does return.

**Cost.** A force's fact has one more field in this case, which a reader may ignore. A bridge that ignores it behaves as before.

**Test.** `TestADeadBridgeOpensNoAbandonedFolderOfAnother`, which failed first.

**Since then.** That test went in 293086f7, when `network recover` replaced the automatic hand-in.
