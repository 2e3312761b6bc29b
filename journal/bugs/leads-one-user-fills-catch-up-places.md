# One reader could hold all of a bridge's catch-up places, and lock out everyone's long reads

**State:** fixed

A model-run tester of leads found it, with 32 devices that gave no credit. The gate knew no users, and a read that waited for credit kept its place for 30 s.

When the gate is full, a newcomer takes a place from the user who holds most, if that is over a sixteenth of them, or else from the read that has waited longest for its reader, if that is over 3 s. The loser gets a retry hint, and goes on from its cursor. While there is room, one user may still have any number.

Test: `TestReadersThatSitOnEveryPlaceKeepNobodyOut`, which failed first.
