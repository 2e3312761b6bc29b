# New text under a deleted message's key was acknowledged and dropped

**State:** fixed

A model-run tester of the connectors found it, and four others met it. Post with a key, delete the message, post other text with that key: `201`, with the old ID.

**Cause.** An erased record has lost its salt, so that its text cannot be guessed from its hash. The home could compare nothing, and took every payload for a retry.

**Fix.** A send is called saved only if its salt and payload give the erased record's hash. A device derives 12 bytes of the salt from its secret key and the send, so it can do that again after a restart, and nobody else can. All other sends under that key get `key_deleted`, with the message's ID. Nothing stored has changed, and every seat saves what it did before.

**A wrong first plan** was to derive the whole salt. But `Behind` names the send before by its salt. A send behind a repeat would then have overtaken the ones before that, and one that was told "refused" could have been saved with its predecessor's repeat. So the last 4 bytes are the time of the call in ticks of 64 ms, never the same twice, and the home tries the ticks of the minute around the record's stamp.

**Cost.** One more hash of each payload at the sender, and up to 940 small hashes at the leader for a send under a deleted key. A salt shows its message's readers when the call was made. A true retry gets `key_deleted` in place of the ack if it comes from another device or if release 0.3.0 sent the message. One that had waited offline did too, which is [fixed](senders-offline-post-repeat-key-deleted.md).

**Tests.** `TestOnlyAProvenRetryIsSavedUnderADeletedMessagesKey`, `TestOnlyItsDeviceCanProveWhatAnErasedRecordHeld`, `TestNoTwoSendsHaveOneSalt`, and `keys.test.ts`.
