# A read or write failed if the browser closed its connection meanwhile

**State:** fixed

**Found** as one failure of "a loss under an open storage" on a loaded machine. A model-run tester then cleared a site's databases in a loop, in Chromium.
Nothing was lost without a word, since the call rejected. But a storage is meant to outlive its connection.

**Cause.** The storage connected again only after an `InvalidStateError`, which a page gets once it has heard that its connection is closed.
A request that began before the page had heard fails with `AbortError` or `UnknownError`. Under load, the test's next call sometimes came before that news.

**Fix.** Those errors have other causes too, so their names decide nothing. After any failure the storage makes one small read, and connects again if that fails as well.
That alone was not enough: while Chromium is closing a site's connections, it aborts new ones too. So the storage tries to connect up to four times, with 1.1 s of pauses in all.

| Clears after which a call failed | Before | With the read | With the further tries too |
|---|---|---|---|
| During reads | 43 of 43 | 270 of 270 | 0 of 93 |
| During writes | 42 of 42 | 30 of 270 | 0 of 92 |
| Just before a call | 1 of 42 | 0 of 270 | 0 of 92 |

The next `open` reported the loss every time.

**Cost.** A request that fails is followed by one more read. A database that cannot be opened again says so 1.1 s later.

**Test.** "a read that the browser cuts off is done again" in `witness.test.ts`, and the same for a write.
