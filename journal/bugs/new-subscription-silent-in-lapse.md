# A TypeScript subscription that begins while its backend is down is not told so

**State:** fixed

**Found** by a model-run tester. It takes a lapsed grant, and a channel with no cursor. `ready` stays pending, so promise 7 holds, but no `stalled` comes.

**Cause.** `stalled` fixes a subscription's start, which needs the network's time.

**The difficulty.** Without a link the client has two estimates. The device's clock can be ahead, and would skip posts. Its steady clock stops during a sleep, which is when grants lapse, and would replay hours of history.

**Fix.** The start is first fixed by the steady clock, which is never ahead, and stored. The next link tells the time, and before its first read the start moves up to that time less what has passed since. The longer of the two clocks' measures counts, so a second sleep or a step of the device's clock makes it early and not late.

**Cost.** As in any stall, the start is 15 s early. If the app ends before that link, the next client starts from before the sleep.

**A client that starts in the lapse** has only the device's clock, and with a stored map it dialled nobody. It now visits a bridge as a guest, which takes no grant and tells the time. That costs one handshake. Storing a start by the device's clock was rejected, since a clock that is ahead would skip posts. A client that can reach no bridge either is simply offline, as its status says. One that has a storage and no `user` may not read that storage before a grant, so its subscriptions wait, as the manual says.

**Tests.** "a subscription that begins while the grant has lapsed is stalled, and misses nothing", in `held-grants.test.ts`, and "a start that is fixed in a lapse after a sleep is neither ahead nor as old as the sleep", in `anchor.test.ts`. "A client that starts while its backend is down tells a new subscription so, and misses nothing" is in `held-grants.test.ts`. All failed first.
