# Padded requests for changes of state held 512 MB for each link

**State:** fixed

A model-run tester put 2 MB in a field that a read of state ignores, and had the bridge hold 256 such requests.

**Cause.** A read keeps its whole frame, and only the part that it used was checked. So it was with `since`, and with a question about presence.

**Fix.** A read that asks for two of history, state and presence is invalid, and so is a `since` that is no cursor. [The design](../state-reads-under-load.md) has the measurements and the cost.

**Test.** `TestAPaddedReadIsRefusedAndNotHeld`.
