# A TypeScript post waits without bound while the network is over its budget

**State:** open

It was a known exception in the promises. The client retries a refused post by itself, so it neither ends within 13 s, as a Go send does, nor arrives within 5 s. The app sees `waiting`, with the hint, and can cancel it. Nothing is lost.

**What has changed.** The wait has fewer causes: [target load](stress-steady-load-refused.md) is no longer over the budget, and [a flooder](record-K24-flooder-gets-others-refused.md) no longer gets its neighbours refused.

**Why there is no bound.** While more is posted than may be saved, some posts wait ever longer or are dropped, in whatever order they are served. A deadline would drop stored posts that
the client has promised to send through overload, and that apps rely on it to send. So none was built.

**Test,** expected to fail: "a post ends within 13 s while the network is over its budget" in `sdk/js/test/known.test.ts`. The real sender meets a home that refuses for a minute of virtual time, and the post has not ended by then.
