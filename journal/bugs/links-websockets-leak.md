# Each WebSocket that ended without a close frame leaked, and unread pongs had no bound

**State:** fixed

**Found** by a model-run review, which measured 20 KB for each dropped `wss://` link, and 56 MiB held by one stranger.

**Cause.** The library's connection has a finalizer and points to itself, so only closing it frees it, and the link closed only the socket below. The library also answers pings with a write that it expects to block, and the socket's never does.

**Fix.** The socket closes the layer above it too. A ping goes unanswered while 16 KiB wait to be read.

**Tests.** `TestAStrangerThatReadsNoPongsStaysWithinTheQueuesLimit` held 30 MiB without the fix. `TestABridgeForgetsLinksHoweverTheyEnd` ends TLS, `ws://` and `wss://` links in seven ways. It found 14.6 KB for each `ws://` link without the fix, and finds about 300 bytes with it, where each new user gets a budget in a cache of 65,536. It would miss a leak under about 1 KB a link.
