# Behind a gateway with a frame limit, one large post jammed a TypeScript client

**State:** fixed

A model-run tester posted 70 KB through a gateway that takes WebSocket frames of 64 KiB. The gateway closed every link, and no later post was saved.

**Cause.** `Link.send` wrote each frame as one WebSocket message.

**Fix.** It cuts every frame into messages of 8 KiB, as a bridge does. The protocol has always let a message end anywhere.

**Cost.** Each further 8 KiB has a header of 8 bytes.

**Test.** "a large post goes in WebSocket messages that a gateway's frame limit lets through" in `sdk/js/test/held-up.test.ts`.
