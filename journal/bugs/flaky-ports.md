# Jobs on one machine took each other's ports

**State:** fixed

**Found** by CI: `shardline up` had reserved port 15000 for a bridge, and the lab took it before the bridge listened.

**Cause.** `internal/base/ports` marks a port by binding the UDP port of the same number. These did not keep to that, or undid it:

| where | what it did |
| --- | --- |
| The lab on one machine | It took the first free TCP port from 15000, and that plus 1000 for phones, without a marker. |
| JetStream's baseline, nginx and the frameworks in the TypeScript tests | They listened on port 0, closed, and passed the number on. Any outbound connection could take it meanwhile. |
| The lab's tests of several machines | They made their loopback subnet from the process id, so one pair of ids in 12,800 shared it. |
| `test/e2e` | Nobody held a network's ports between a stop of `up` and its next start. |
| `ports.Reserve` itself | A process that was started during its TCP probe kept a copy of the probe until it ran its program. Beside four loops that start processes, a listen on a fresh reservation failed in 5 of 5 runs, each within 10 ms. |

**Fix.** All take their ports from `ports.Reserve`, or from its twin in `sdk/js/test/support/ports.ts`. On Linux no process starts during the probe.
The ports are still unmarked for the few milliseconds that a restarted `up` needs to reserve them. If one is taken then, `up` moves the node, as it does for a user.

That lock was not enough. Go's `os` package starts one process without it, to test for pidfds, when a program first starts another. CI's race job caught this. In fresh processes, 24 at a time, the test failed in 108 of 709 runs, always at once. `Reserve` now sets off that test before its probe, and none of 541 runs failed.

By reading, nothing else is shared by accident. Every temporary folder has a random name, and whatever uses fixed ports, `tc` or nftables has a network namespace of its own.

**Cost.** None.

**Test.** `TestARunOnOneMachineReservesItsPorts` and `TestAReservedPortIsFreeWhileProcessesAreBeingStarted`.
