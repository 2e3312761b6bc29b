# Over `ws://`, whoever is on the path can cut messages out of an answer

**State:** open

**Found** by a model-run tester, whose own proxy changed a span. `history` returned three of six messages as if they were all, and a false `expired` made a subscription skip three.

**Cause.** Messages and [receipts](K18.md) are signed, but spans, heads and errors are not. A check against the span's head proves nothing, since the path can change that too. `wss://` and Go peers' links are not affected.

**Left.** No fix was tried. Every frame would need to be authenticated, which is a change of the handshake that repeats what TLS does. Refusing `ws://` outside loopback would break networks that rely on it in a private network.

**Test.** "over ws:// a changed span hides no message", in `forged.test.ts`, is expected to fail.
