# After a reset to the start, the example app showed messages twice and out of order

**State:** fixed

**Found** by a model-run tester. Three of four rooms showed #251 to #300, and then #1 to #300.

**Cause.** The reset emptied the list, so `scrollBack` read the newest page. The subscription's replay was then added behind that.

**Fix.** A batch from the subscription replaces all that the list has from its first `seq` on.

**Cost.** The newest page can show for a moment before the replay.

**Test.** `example-timeline.test.ts`, which failed first.
