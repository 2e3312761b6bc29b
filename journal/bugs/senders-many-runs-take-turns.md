# A dozen short-lived clients of one user made a send take over 5 s

**State:** fixed

**Found** as a lead of a model-run tester: 7.3 s beside 12 such clients. In `sendsim`, with round trips of up to 300 ms, it was 9.5 s, and with 40 clients some sends ended unknown.

**Cause.** The leader [holds back a user's later runs](senders-new-runs-starve-slow-device.md) until a run that it has turned away has repeated its attempt. But it awaited only one run at a time.
The others were overtaken again, and the farthest seldom found the place free.

**Fix.** It awaits every run that it turns away, up to 32 for a user in a channel. Each then passes with its first repeat. Over ten seeds the slowest send takes 1.9 s with 12 clients, and 2.5 s with 40.
It was not run on real processes.

**Cost.** Up to 768 bytes for a user in a channel. A new run waits for the slowest of the awaited, and no longer for just one.

**Test.** `TestADozenJobsOfOneUserAllPostInTime` in `test/sim/sendsim`, which failed first.
