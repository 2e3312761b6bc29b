# 4,000 pictures at once close the bridges' own links, where they should be refused

**State:** fixed

**Found** by a model-run tester of load, on the real programs.

**Cause.** Only a leader could refuse, so a bridge queued every attempt on its link to that leader, until the link was closed.

**Fix.** A bridge refuses a large send while 12 MiB are open on that link, and any at 32 MiB, with a hint of 1 to 5 s.

**Cost.** That refusal does not know who floods, so a light user's picture can get it too.

**Test.** `TestPicturesThatATrunkHasNoRoomForAreRefusedAndTextGoesOn`. In the find all 4,000 are saved after 4,102 refusals, none ends unknown, and the chat's slowest delivery takes 0.9 s.
