# On a new host, a backup from before another bridge held the seat needed no `--empty`

**State:** fixed

A model-run tester of leads found it. The guard asked whether the bridge's own key was among the copy's holders, which it never is on a replacement host.

The map now records `before` for each seat: the version at which its previous holder got it. A copy that has seen no map that late has missed a holder, whoever opens it. A backup on
the direct successor still passes. The field is optional, so the map's format stays 2 and 0.3.0 nodes read it. Moves that an earlier release signed have no `before`. For those, `force` still
refuses if a running bridge has the later copy.

Test: `TestABackupThatHasMissedAHolderIsNotTrustedOnANewHost`.
