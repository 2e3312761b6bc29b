# Dropping an issuer made the TypeScript client give up stored posts

**State:** fixed

**Found** by a model-run tester. Phones were sending stored posts when the operator dropped the old issuer. Of 600, 21 to 34 failed as `denied`, though the backend had moved to the new key.

**Cause.** A denial was final if its grant had been asked for after the post was made, which is so for every restored post. Nothing looked at why the grant had failed.

**Fix.** A denial is final only if the grant [leaves the channel out or is revoked there](clients-lapse-in-hitch-drops-stored-posts.md).

**Cost.** Posts whose backend goes on signing grants that bridges turn down wait, with a warning in the status, and are not denied.

**Test.** `internal/peer/renewal/testdata/denials.txt`, which both clients replay.
