# The TypeScript test of reads through one fault failed beside other tests

**State:** fixed

**Found** by a model-run reviewer: `reads.test.ts` failed 2 of 8 runs beside other tests, with up to 3.5 s against its 2.5.

**Cause.** It holds real bridges to real time, and the runner starts other files' networks and browsers on the same cores. Alone on three cores, the slowest read of 16 runs took 2.0 s.
With four copies on those cores, 6 of the runs were over the limit, the slowest at 3.4 s. The promise is for bridges that have processor time. Which wait grows was not traced.

**Fix.** The file runs after the others, by itself. Its limit and its faults stay.

**Cost.** About 45 s of the suite's time.
