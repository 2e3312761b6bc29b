# A slow watcher got no reset for a marker that was lost after its check

**State:** fixed

**Found** by a model-run tester, in Go and TypeScript. The home confirmed a stored marker at 5 while the reader was busy with another channel's event. A force then lost 3 to 6, and five posts followed.
The reader got the head 7 and no `reset`, so it counted two unread posts where there were five.

**Cause.** A watch forgets a marker once the home has confirmed it, and from then on guards only the last head that it told. It had told none.

**Fix.** The head against which a marker was checked now becomes the one that the watch guards, whether or not the reader is told it.

**Cost.** A force that loses that head but keeps the marker now gives a slow reader a `reset` that moves no marker, as it does a quick reader.

**Tests.** `TestASlowReaderIsResetIfItsMarkerIsLostAfterItsCheck` and `trail.test.ts`.
