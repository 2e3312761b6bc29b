# During an upgrade, a revocation under a prefix could ban the user from everything

> **Replaced.** [The port](../port.md) added a feature level to this fix, and ended its limit with the `crit` header.

**State:** fixed

**Found** by a model-run tester, who ran `revoke --prefix` eight times while two of five bridges had 0.8.0. Twice the user was revoked in all channels. The other six calls reported success on five bridges, of which two had taken the prefix for one channel's name.

**Cause.** The caller hands its token to any bridge, and an earlier one ignores the claim that it does not know. The receipts of earlier bridges did not help to confirm a ban, but nothing reported them.

**Fix.** Such a token travels in a field of its own, which an earlier bridge does not see. The call goes on to the other bridges, and then fails with the name of one that needs the upgrade.

**Limit.** An earlier bridge also ignores a grant's `except`. Its holder chooses the bridge, so nothing that this release does can stop that.

**Test.** `TestABridgeThatIgnoresPrefixesIsNeverShownOneAndIsNamed`.
