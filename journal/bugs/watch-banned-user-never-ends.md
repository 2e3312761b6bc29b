# A banned TypeScript user's watch never ended

**State:** fixed

**Found** by a model-run tester who read the code. After a revocation of all a user's grants, the watch gave no `ended`, and went on waiting. A Go peer ended it.

**Cause.** Only a bridge's refusal of a channel ended a watch, and no bridge admits a user who is banned from everything.

**Fix.** A watch now follows the outbox's rule. Once the backend has been asked after the ban and has given no other grant, each channel ends as `denied`.

**Tests.** "the watch of a user who is banned from all channels" in `revoked.test.ts`, which failed first.
