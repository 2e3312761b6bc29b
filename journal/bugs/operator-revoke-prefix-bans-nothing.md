# `revoke --channel 'club/*'` succeeded and left the user in every club

**State:** fixed

**Found** by reading the code, and then shown by the test.

**Cause.** `grant` reads a final `*` as a prefix, and `revoke` took it for part of one channel's name. A revocation has no form for a prefix.

**Fix.** The command refuses, and says to revoke everywhere and grant less.

**Cost.** A channel whose name does end in `*` needs a backend's revocation, as it needs a backend's grant.

**Test.** `TestRevokeRefusesWhatGrantReadsAsAPrefix`.
