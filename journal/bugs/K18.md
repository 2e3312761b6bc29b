# Nothing withstood a flood of connections, and over `ws://` a receipt can be forged

**State:** fixed, apart from a limit

It was a known exception. Reading the door showed a case that needs no flood: strangers who finished a handshake and sat idle kept their connections for 30 s, and a bridge whose connections were all taken turned every peer away. A peer got in after 31 s.

A link that has shown no grant or bridge's key is closed for another caller once it is 2 s old and the connections are all taken.
Test: `TestStrangersThatSitInEveryConnectionKeepNoPeerOut`, which failed first.

Measured once, on loopback, with three bridges, the peers and the flood on the same four cores, for 25 s each:

| strangers, at each bridge | connections a second, in all | a connected peer's slowest post | a newcomer's first post |
| --- | --- | --- | --- |
| none | 0 | 9 ms | 50 ms |
| 5,000 silent, which dial again when closed | 1,800 | 242 ms | 60 ms |
| 50 that shake hands without a pause | 3,200 | 163 ms | 160 ms |
| 2,000 of those | 3,300 | 2.3 s | 850 ms |

No post failed. WebSocket floods were not measured.

Strangers who took every connection anew within 2 s still kept peers out. A full door now closes the oldest stranger of an address, or of an IPv6 network, that has an eighth of all connections more than the caller's has.
Test: `TestStrangersThatTakeEveryConnectionAnewKeepNoPeerOut`, of the door alone.

A flood that fills the network link or the kernel's queues cannot be stopped by the process that it hits. Nor can one that comes from many addresses or through the peers' own proxy, since a stranger and a peer then look alike until the handshake has been paid for.

## The forged receipt

**Cause.** Over `ws://` nothing tied an `Ack` to the bridge, so whoever was on the path could swallow a post and report it as saved.

**Fix.** On such a link the TypeScript client asks for signed receipts. The bridge signs the send's own signature, its epoch, the ID and the holders, and the client checks that against the key in the map. A receipt that fails ends the link, and the post is sent again.

**What we weighed.** Signing the attempt's number would prove nothing, since the path can give it to an earlier post. Signing the send is not enough either: with two sends under one number, the bridge could sign the wrong one's ack. So the numbers on such a link must rise. Taking unsigned receipts from older bridges would undo the fix, since the path can pass for an older bridge. Checking each post in the sealed history needs a right to read, which a sender may lack.

**Cost.** Over `ws://`, each saved post takes 69 more bytes, a signature under the bridge's lock and a check in the client. We did not measure the time. `wss://` and older clients pay nothing. A new client on `ws://` gets no post confirmed by an older bridge, so the bridges must be upgraded first.

The path can still read everything, forge an error, or reorder a sender's posts. Only `wss://` prevents that.

**Test.** `sdk/js/test/forged.test.ts` tries four forgeries against real bridges. All four succeeded before.

**A second reader,** a model, agreed about floods. Errors and `behind` could be signed too, so only reading needs `wss://`. A receipt's signature leaves out its `ends`.
