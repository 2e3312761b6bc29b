# 4,000 pictures at once close the bridges' own links, where they should be refused

**State:** fixed

**Found** by a model-run tester of load, on the real programs.

**Cause.** Only a leader could refuse, so a bridge queued every attempt on its link to that leader, until the link was closed.

**Fix.** A bridge refuses a large send while 12 MiB are open on that link, and any at 32 MiB, with a hint of 1 to 5 s.

**Cost.** That refusal does not know who floods, so a light user's picture can get it too.

**Test.** `TestPicturesThatATrunkHasNoRoomForAreRefusedAndTextGoesOn`. In the find all 4,000 are saved after 4,102 refusals, none ends unknown, and the chat's slowest delivery takes 0.9 s.

## On a slower disk

There the chat was still refused, and up to 22 s late. The leader served first whoever had had least, and a user with a first picture had had nothing. So thousands of pictures stood ahead of anyone who had posted a line,
and they also took the reserves of the log and of the queue.

A send's own size now counts in all three places. With only the first two, the find passed although seven in ten of the chat's posts were refused at the full queue.
A refused send's hint also grows with its size. With that the pictures' refusals fell from 39,000 to 15,000.

With a modelled disk of 50 MB/s for each of three bridges, the chat had no refusal, and its slowest delivery took 0.9 and 1.3 s. At 150 MB/s each it took 2.2 s, and 69 pictures ended unknown, which fails the find.
Sends that have lost an attempt now have more room on a trunk and in the queue. One run since had none unknown, and 1.5 s. The test is `TestALineOfChatPassesACrowdWithOnePictureEach`, which failed first.
