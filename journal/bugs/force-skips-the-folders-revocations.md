# A force did not always repeat the folder's revocations

**State:** fixed

**Found** by a model-run tester, whose survivor's clock was 30 minutes ahead, and by reading for a folder without `issuer.pem`. The force warned and went on, and the revoked users were let back in.

**Cause.** The revocations were signed again with the folder's issuer key, and the survivor judged their dates by its own clock.

**Fix.** A revocation that has a receipt by the network's key counts whatever the time. The network's key signs it if the folder has no listed issuer.

A survivor that runs an earlier release still refuses these, and the force then warns as before.

**Test.** `TestAFoldersRevocationsAreRepeatedWithoutItsIssuerAndByAnyClock`, whose three cases failed first.
