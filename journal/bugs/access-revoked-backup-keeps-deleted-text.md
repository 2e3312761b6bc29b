# A backup's link outlasted its right, and kept deleted text on the disk

**State:** fixed

**Found** by a model-run tester, whose client stopped in the middle of a round and only pinged. Five minutes after its revocation the link was open, and its view of the store still held a deleted message.

**Cause.** The loop that noticed the right's end left the refusal to the link's reader, which checked only before it sent something.

**Fix.** That loop now ends the link itself.

Pings still keep the transfer of a backup that has its right alive. On a narrow link they are the only sign that a large piece is moving.

**Test.** `TestABackupsLinkEndsWithItsRightThoughItOnlyPings`, which failed first.
