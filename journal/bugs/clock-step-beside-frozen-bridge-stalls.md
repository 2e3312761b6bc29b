# A forward step of one clock stalls a shard whose other bridge has just frozen

**State:** open

**Found** by a model-run tester, on the real programs. One of three bridges froze, and up to 3 s later another's wall clock stepped 3 s forward. The shard had no leader until the frozen bridge was back, which in one run was watched for 55 s.
Nothing was lost. A step back stalls nothing.

**Cause.** A seat takes a forward step of over 2 s for a restart (`replica/jump.go`), and then waits for both other seats. The third cannot vacate the frozen one alone.
That is a [chosen cost](../marks.md) of noticing a virtual machine that resumes with old memory, but the promises list only a restart as a cause of this stall.

**No fix was tried.** Ignoring the step would risk saved messages.

**Test.** `TestAStepOfOneClockJustAfterAnotherBridgeFreezesStallsNothing` is expected to fail.
