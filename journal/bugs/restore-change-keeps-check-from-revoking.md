# A change of the map kept the first check from giving its folder's revocations

**State:** fixed

A model-run tester rebuilt every host, and forced the shard and moved a seat from a colleague's folder. The first check, in the folder with the notes, passed, and a revoked user posted.

**Cause.** A check gave the revocations only until the map had recorded the force, and any change of the map records it.

**Fix.** In a network that has ever been forced, each check gives them to at least one leader.

**Cost.** Each such check has that bridge write them all again. With 500 revocations, a check took 5 to 8 s on an overloaded machine, and the bridge's file grew by 87 KB until its hourly rewrite.

**Test.** `TestACheckGivesItsRevocationsAfterAForceFromAnotherFolder/after_another_change` failed first.
