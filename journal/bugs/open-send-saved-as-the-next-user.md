# An open send was saved as the next user's

**State:** fixed

**Found** by a model-run tester. Ada called `SendAsync` during an outage, and the app's `Grant` then began to return Bob's grants.
The network came back within the send's 12 s, and her post was saved as Bob's.

**Cause.** A send names no user. It gets the user of whichever link carries it, and a new link belongs to whomever the latest grant names.

**Fix.** When a grant for another user arrives, the peer ends every open send as refused or unknown.

**Test.** `TestAnOpenSendIsNotSavedAsTheNextUsers`, which failed first.
