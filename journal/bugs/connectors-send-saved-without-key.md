# `shardline send` said "connection refused", without the key, of a message that was saved

**State:** fixed

A model-run tester of the command line found it, by killing the peer during the second attempt of a send.

**Cause.** Go's HTTP transport repeats a request with an `Idempotency-Key` when a used connection breaks, and returns only the repeat's result. A refused dial then passed for proof that nothing had left. A restarted peer's `429` would have misled it in the same way.

**Fix.** A send's body cannot be replayed, so the transport never repeats it, and the broken connection is what the command sees. Tracing whether bytes were written would have mended only the first case.

**Test.** `TestASendMayBeSavedOnceAnyConnectionHasCarriedIt`.
