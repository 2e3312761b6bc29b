# A path that silently drops full-size packets stopped all deliveries

**State:** fixed

**Found** by a model-run tester. Behind a path that dropped packets of over 1,400 bytes, one post of 3 KB stalled every new link of both clients.

**Cause.** Linux does not probe for such a hole by default, and no socket could ask it to.

**Fix.** Once a listener has had one caller with Ethernet's segment size, it limits later connections to 1,220 bytes a segment, both ways. Both clients then got all 11 posts. A limit from the start would also bind networks that have only large packets. Small writes on a stalled link would not help a client's uploads, or its handshake.

**Cost.** Bulk transfers make about a fifth more packets, between bridges too. A calm peer has [15% more, and takes 4% more time](../calm-peers.md#the-cap-on-segments). A listener's first caller is not limited until it dials again. It works only on Linux, and a proxy's listener needs its own setting.

**Test.** `TestCallersFromOrdinaryNetworksGetPacketsThatAnyPathCarries` failed first.
