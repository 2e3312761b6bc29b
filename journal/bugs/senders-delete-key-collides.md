# A post under the key `delete ID` kept its user from deleting that message

**State:** fixed

**Found** by a model-run tester of the fixes to sending, on the real programs: a bot announced a removal under that key, and its `DELETE` got 422.

**Cause.** It came with [the fix for repeated deletions](readers-repeated-delete-floods-channel.md), which took that key from those that apps may use.

**Fix.** A deletion's key is 128 bits of a labelled hash of the ID, so a program meets it no sooner than it meets a random key. One that copies or computes that very key for a post can still block its own user's deletion, and nobody else's.

**Not taken.** A reserved prefix would refuse keys that 0.3.0 allows, and bridges of 0.3.0 refuse any key that apps cannot use. Random keys would lose a repeat's first ack.

**Tests.** `TestADeletionTakesNoKeyFromPosts`, and "a deletion takes no key from posts" in `keys.test.ts`.
