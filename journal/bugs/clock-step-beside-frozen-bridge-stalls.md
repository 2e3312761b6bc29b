# A forward step of one clock stalls a shard whose other bridge has just frozen

**State:** fixed

**Found** by a model-run tester, on the real programs. One of three bridges froze, and up to 3 s later another's wall clock stepped 3 s forward. The shard had no leader until the frozen bridge was back, which in one run was watched for 55 s.
Nothing was lost. A step back stalls nothing.

**Cause.** A seat takes a forward step of over 2 s for a restart (`replica/jump.go`), and then waits for both other seats. The third cannot vacate the frozen one alone.
That is how it [notices a virtual machine](../marks.md) that resumes with old memory.

**Fix.** In a resumed machine, time is missing by every other host's clock too. After a mere step, none is. So each seat follows the other holders' wall clocks against its own monotonic one (`replica/alibi.go`).
The roll call after a jump still asks both. But if one has been silent for a second, and the other is cleared and its clock shows that under a second is missing, the seat does without the silent one. It then asks the outsiders for their marks, as in a cold start, and calls the silent holder until that knows its new boot. No frame has changed.

**Why that is safe.** The roll call needs both answers only because the seat may have forgotten something. A seat that has missed no time has forgotten nothing, and is then no different from one that was paused. Each way in which the evidence could mislead has a rule and a test:

| how it could mislead | the rule |
| --- | --- |
| The other's reading is from before the jump. | Only a reply to the new boot counts, and its whole round trip counts as missing time. |
| The hypervisor has put the monotonic clock forward too. | The count begins at the last reading before the jump. |
| The host was resumed earlier, heard the others, and has only now had its clock set. | The followed clock takes no leap forward, and gains only a thousandth, until its owner has answered a roll call. |
| The other host was resumed too, and its clock is still to be set. | The outsiders' marks are checked. When that clock is set, its seat finds that the first has leapt, and waits for both answers. |

The last case can still pass unseen on three bridges, if the second clock stays wrong until the silent seat has been vacated. That lies within the limit that the manual has for a resumed machine whose clock is not yet set.

**Cost.** In the simulator the shard goes on within 7 s of the step, which includes the outsiders' 2 s. It still waits if the step comes after a sleep, if both running seats' clocks step, or if over half of the outsiders are silent too.

**Tests.** `TestAStepOfOneClockJustAfterAnotherBridgeFreezesStallsNothing` was expected to fail. It now has each pair of roles, at two distances. The other tests in its file cover the table.
