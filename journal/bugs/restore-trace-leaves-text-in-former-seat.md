# A former seat kept deleted text of which it had only the trace

**State:** fixed

A model-run tester deleted a post while one seat was down, let a retention take it, and undid that with a restore from before the post, which replaced that seat. Its bridge still had the text 330 s after its return.

**Cause.** The purge of a former seat left traces to the cutoff, which the restore had taken back.

**Fix.** That purge, and that of a following backup's held copy, look for the messages of the traces that the cutoff does not cover. Spares and `damaged-N` folders still pass traces over.

**Cost.** After such a restore, a former seat reads its messages once for each page of traces.

**Test.** `TestATraceErasesOnlyItsMessageInAFormerSeat` failed first.
