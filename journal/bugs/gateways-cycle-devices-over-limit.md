# Gateways let a user's returning devices in to twice the limit, and then threw live ones off, again and again

**State:** fixed

**Found** by a model-run tester that was trying to break the fix of [gateways-shed-user-within-limit](gateways-shed-user-within-limit.md). No release has had this.

**Cause.** That fix doubled the limit for any device with a pass. So one that had been sent away came back at its next dial.

**Fix.** That part is undone. A device that has just lost its link says so, and is let in as before.

**Cost.** A pass no longer gives a returning device a place beyond its user's limit. Nothing was measured.

**Test.** `TestAPassGivesADeviceNoPlaceBeyondItsUsersLimit`.
