# After a forward step of the device's clock, one cancel blocked the channel for the length of the step

**State:** fixed

A model-run tester of the TypeScript client found it, by moving the clock an hour in a dead spot.

**Cause.** Attempts took their expiry from the wall clock and the last beat's offset, and a barrier waited for the latest expiry of all, even of an attempt that had been answered.

**Fix.** Sends carry network time forward on the steady clock. A barrier waits only for attempts that were lost, and is forgotten after a minute whatever they said.

**Tests.** "a step of the device's clock puts no attempt's expiry ahead" in `keys.test.ts`, and "a barrier does not wait for an attempt that the home has answered" in `sender.test.ts`.
