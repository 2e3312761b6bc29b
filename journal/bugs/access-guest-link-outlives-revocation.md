# A revoked operator, or one whose issuer was dropped, could erase users for up to 30 s

**State:** fixed

A model-run tester of access found it. A guest's rights were worked out once, at its Hello.

They are judged by the present bans and issuers at each `Inspect` and `Erase`. A revocation in one channel ends the right to erase, as it does a tail, and a bridge erases nothing until it has fetched the bans that it may have missed.

Test: `TestAGuestLosesItsRightsToARevocationOrWithItsIssuer`, which failed first.
