# On a slow uplink with a large buffer, TypeScript sends an album's first picture three times

**State:** fixed

**Found** by a model-run tester of the fix for [albums](late-ts-album-blocks-texts.md), at 80 to 200 kbit/s with a buffer of 30 KB. Texts wait 15 to 23 s, where a picture needs 8.

**Cause.** The bridge's words of progress pause for 1.8 s as the buffer fills. After 1 s the client took that for a loss, and wrote the picture to both links.

Go had the same fault. At 128 kbit/s, four of four peers saved the first of three pictures, and no other.

**Fix.** An upload counts as going on for as long as its last known rate says that it needs, up to 5 s after the bridge's last word. In the find each picture now goes once, and texts wait 5.9 s. Eight of eight Go peers saved all three.

**What failed.** Go's first form had no margin. A ping near the picture's end made a second pause, and one peer in four sent its copies 90 ms before the ack.

**Cost.** If a bridge falls silent in the middle of a slow upload and its link stays, a repeat can come up to 4 s later. A text still waits for the picture that is crossing.

**Test.** `sdk/js/test/upload.test.ts`, and `TestAPauseInTheWordsOfASlowUploadIsNoLossUntilItsRateSaysSo`.
