# `erase` exited 0 while history still returned the user's text

**State:** fixed

A model-run tester of the operator's tools found it, by shortening retention and then erasing: `deleted 0 messages`, and the text was read for 20 s more.

Those messages were before the cutoff and not yet swept. The cause, the fix and the test are those of [disks-expired-message-shown-without-key](disks-expired-message-shown-without-key.md).
