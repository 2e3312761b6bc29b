# A burst of clears of one entry stalls all three seats

**State:** fixed

**Found** by a model-run tester. One user cleared one entry 2,000 times at once, and a bystander's posts were 7 to 35 s late.

**Cause.** A batch did not see its own clearings, so it stored all n of them. Each of the next batch's m then deleted all n, and every later clearing scanned those dead keys, in Apply.

**Fix.** A batch keeps only an entry's latest clearing. A new one reads only the last that is stored, from the end, so the dead keys of earlier ones cost nothing either. It scans them all only if that last one is of another epoch. In one run of the tester's script, the slowest delivery then took 0.2 s.

**Cost.** A pile that 0.9.0 has stored stays until the entry is cleared after a force. It changes no answer.

**Tests.** `TestABatchKeepsOnlyAnEntrysLatestClearing` and `TestClearingsThatDoNotReachEachOtherBothStayAndRepeatsChangeNothing`.
