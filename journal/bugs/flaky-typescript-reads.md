# The TypeScript test of reads through one fault failed beside other tests

**State:** partly fixed

**Found** by a model-run reviewer: `reads.test.ts` failed 2 of 8 runs beside other tests, with up to 3.5 s against its 2.5.

**Cause.** It holds real bridges to real time, and the runner starts other files' networks and browsers on the same cores. Alone on three cores, the slowest read of 16 runs took 2.0 s.
With four copies on those cores, 6 of the runs were over the limit, the slowest at 3.4 s. The promise is for bridges that have processor time. Which wait grows was not traced.

**Fix.** The file runs after the others, by itself. Its limit and its faults stay.

**Cost.** About 45 s of the suite's time.

**A later attempt to trace it** did not reproduce it. With four copies on three cores, the slowest read of 32 faults took 1.96 s.
[The Go client's slow read](read-waits-for-a-cut-off-bridges-beat.md) came from a rule that this client lacks. Running the file alone keeps CI steady, but the cause is still unknown.
There are two leads, both from reading. A bridge that says it is late names no better seat until an outage has lasted 2 s. And a read whose second ping is told of an election then waits for the next beat.

**A third attempt** started busy threads at the moment of the fault, for 5 s, on the test's three cores. Behind a deaf bridge, the slowest read took 1.7 s with none, 2.0 to 3.6 s with 30, and 4.9 s with 60 or 100.
In two traced runs, neither lead showed: no beat that we read said that its bridge was late, or told of an election. The processes were not running. A sound bridge took 1.8 s to answer a ping, and up to 3 s to greet a client that had moved to it.
So the test fails when its machine is starved, and we found no rule to mend.

**Test.** None is expected to fail for these reads. `test/known/run K31` is, for a TypeScript client that is starved in the same way.
