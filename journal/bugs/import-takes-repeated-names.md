# An import took two messages with one ID or one send key

**State:** fixed

**Found** by a model-run tester. The table of IDs then had two rows for one ID, and a retry could be answered for the wrong message.

**Cause.** The check looked only at the IDs that another line named.

**Fix.** It keeps a hash of 8 bytes for each ID and send key, sorts those, and reads the file again only if two are equal. It then names both lines. That reading keeps at most 4,096 names, however many repeat.
An ID must be unique in its channel, and a key for its user there. The `imported-SEQ` of a line without a key counts too. A write's key is not checked: it belongs to one entry, which has one value.

**Cost.** 16 bytes a message during the check. Together with [the new order of stamps](import-old-ids-repeat-or-skip.md), the command's peak for a million messages went from 249 and 262 MiB to 293 and 287.
Those runs took 12.3 and 17.0 s before and 12.7 and 23.1 s after, alternately, on a busy machine. An export can have a key twice, if its first message expired meanwhile or an old release saved both. The operator must then take `key` out of one line.

**Test.** `TestARepeatedIDOrSendKeyIsNamed`, which failed first.
