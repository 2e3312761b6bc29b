# On a slow link a catch-up makes other channels' live messages 12 s late

**State:** open

**Found** by a model-run tester of delivery, on the real programs.

**Cause.** A read begins with 1.25 MiB of credit whatever the link, and live messages queue behind its pages.

**Tried.** Nothing yet: losses, access and the worse wrong answers came first.

**Test.** `test/known/run delivery-catch-up-delays-live`, which is expected to fail.
