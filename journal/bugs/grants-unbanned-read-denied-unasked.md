# A Go or HTTP peer denies history to a user whom the backend has let back into a channel

**State:** open

**Found** by a model-run tester. The user was revoked in a channel, and a read was denied. The backend then granted again, and the next read was denied at once. By reading, that lasts for up to 30 s, and watches share it.

**Cause.** [The fix for posts](record-unbanned-post-denied-unasked.md) does not cover `denialEndsRead`, which never asks the backend afresh. No fix has been tried.

**Test.** `TestARevokedPeerAsksItsBackendBeforeItDeniesARead` is expected to fail.
