# A restore from two backups began from the older, and erased the newer

**State:** fixed

A model-run tester of the operator's tools found it by following the manual with four bridges. `force` took the first survivor that was named, and a seat
of an earlier epoch told the roll call only that it held something.

Each seat's answer now says where its log ends, and whether it is a restored copy. A survivor does not begin the epoch while another seat has a later
copy and either of the two is restored. It waits and names that bridge, and nobody discards anything. Running bridges also report their copies to the operator, even of
shards in which they have no seat. So `force` picks the latest among the named survivors, and refuses if a later one lies elsewhere. `--empty` gives it up. The manual now
starts the bridges before the force.

Letting the best seat begin the epoch by itself was rejected. Two seats could then found one epoch from different answers, and a later epoch is not always the copy that the operator wants.
Between two disks that have both taken part all along, the named survivor still counts, and the preview says which bridge holds more.

A force of stopped bridges from the older backup costs a second force. The guard needs all three seats on this release.
Tests: `TestAForceWaitsForTheBridgesAndTakesTheNewerBackup` and `TestAForcePassesOverALaterBackupOnlyWhenToldTo`.
