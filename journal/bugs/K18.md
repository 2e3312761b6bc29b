# Nothing withstood a flood of connections, and over `ws://` a receipt can be forged

**State:** partly fixed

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

Open:

- A flood that fills the network link or the kernel's queues, or that takes every connection anew within 2 s, cannot be stopped by the process that it hits. A stranger and a peer look alike until the handshake has been paid for.
  `TestStrangersThatTakeEveryConnectionAnewKeepNoPeerOut` shows the last of these on virtual time, and is expected to fail. One machine cannot show the others.
- Over `ws://` whoever is on the path can forge an acknowledgment, as it can read everything. `wss://` is the protection. A signed acknowledgment would cost a signature for each post and a change of protocol, and was not tried.
  `sdk/js/test/forged.test.ts` shows it against real bridges, and is expected to fail.
