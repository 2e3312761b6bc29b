# After the upgrade from 0.1.0, one user's queued post was published under another's name

**State:** fixed

**Found** by a model-run tester of the known bugs (K1), with the real 0.1.0 client and two users on one storage.

**Cause.** The device's messages, stored or on the network, were taken as proof of who wrote its unsent posts. A 0.1.0 post names no user.

**Fix.** Every such post is held until the app calls `claim`. The search of the network's history is deleted. Stored messages still say whose storage it is.

**Cost.** An app that upgrades from 0.1.0 must call `claim` for old posts to go out, even if the storage had one user.

**Test.** `unclaimed.test.ts`, "a post may be another user's although only one has … on the device". It replaces a test that asserted the release of such posts, and two others now call `claim`.
