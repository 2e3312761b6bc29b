# A renewal with another user's and device's grant made a peer discard its good grants

**State:** fixed

**Found** by a model-run tester. Posts and streams were denied, and an added grant's channel stayed denied after the file was mended.

**Cause.** The peer took the unchecked `sub` for a change of user.

**Fix.** A grant that names another user must first pass the bridges' own check against the map. Otherwise the call counts as failed, and the status has a warning.

**Not taken.** The peer could keep the old user's grants until a bridge welcomes the new one. If the new user's grant ran out while the device was away, that user's posts would then be saved in the old one's name.

**Cost.** If the next user's grant is from an issuer that the peer's map lacks, the change waits for the new map.

**Tests.** `TestAnotherDevicesGrantCostsThePeerNoneOfItsOwn`.
