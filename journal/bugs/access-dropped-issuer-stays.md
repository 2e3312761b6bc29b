# A grant that was being checked while its issuer was dropped stayed valid until its own end

**State:** fixed

A model-run tester of access found it, in 9 of 13 rounds. The signature was checked outside the lock, and the new map's one sweep could run before the grant was added.

All rights pass through `Roster.InForce` under the lock, when a link is admitted, a grant is added or a guest acts. It knows the dropped issuers as well as the bans. It goes by the dropped ones, since a list of the present ones could turn down the grant of an issuer that a map is just adding.

Test: `TestAGrantThatWasCheckedBeforeItsIssuerWasDroppedIsNotTaken`, which failed first.
