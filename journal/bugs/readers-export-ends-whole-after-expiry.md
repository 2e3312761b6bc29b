# `export` printed its end line after retention had overtaken it

**State:** fixed

A model-run tester of the readers found it, with a slow output: 475 of 600 messages, an end line and status 0.

**Cause.** It only noted `expired` on standard error.

**Fix.** It fails, and names the cause. So an export into an output that is slower than retention cannot succeed.

**Test.** `TestAnExportWithAGapFails`.
