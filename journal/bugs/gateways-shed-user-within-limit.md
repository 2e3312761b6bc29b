# When a phone changed its address, gateways sent its user's live devices away for 5 to 25 s

**State:** fixed

**Found** by a model-run tester, in 6 of 6 runs. The user had as many devices as the limit allows.

**Cause.** The old gateway went on counting the dead link for longer than the 4 s after which places were shed, and live links went first.

**Fix.** A user who is over the limit loses silent links at once, and live ones only after the time that a dead link needs to fall silent.

**Cost.** A user can hold too many places for 17 s, in place of 5.

**Test.** `TestTheLinksThatMovedDevicesHaveLeftCostNoLiveDeviceItsPlace`.
