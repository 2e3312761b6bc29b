# A leaked issuer could prevent its own drop by revoking the user "operator"

**State:** fixed

A model-run tester revoked that user with a second issuer's key, dated 290 s ahead. Every command then took every bridge for down.

**Cause.** A command showed only a grant, which bridges judge by the issuers, the revocations and a clock. For the same reason, one wrong clock could block a force.

**Fix.** A command also shows a mandate: the signature of the network's key over the key of its link. A bridge lets such a link inspect, reserve and erase, and asks nothing else. The special path for a map without issuers is gone.
The grant stays, for folders without the network's key and for bridges that have yet to be upgraded.

**Cost.** One signature for each visit. The mandate travels among the Hello's grants, so no frame has changed.

**Weighed and left.** A random user name would have left commands at the mercy of clocks and of the list of issuers.

**Tests.** `TestTheNetworksKeyAloneDropsAnIssuerAndErasesAUser` and `TestAMandateCountsOnlyFromTheNetworksKeyAndOnItsOwnLink`.
