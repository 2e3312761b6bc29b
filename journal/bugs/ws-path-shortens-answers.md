# Over `ws://`, whoever is on the path can cut messages out of an answer

**State:** fixed

**Found** by a model-run tester, whose own proxy changed a span. `history` returned three of six messages as if they were all, and a false `expired` made a subscription skip three.

**Cause.** Messages and [receipts](K18.md) are signed, but spans, heads and errors are not. A check against the span's head proves nothing, since the path can change that too. `wss://` and Go peers' links are not affected.

**Options.** Every frame could be authenticated. That is a change of the handshake which repeats what TLS does, and the path would still read the messages and the grant.

**Fix.** The TypeScript client, the only one that uses WebSockets, refuses every URL but `wss://` and `ws://` to `localhost`, `127.x.x.x` or `[::1]`. One in the options fails `open`. One from the map is never dialled, and `status.error` says why.
An app on a private network passes `trustedNetwork: true`, and so vouches that nobody is on the path.

**Cost.** An app that used `ws://` to another host must change when it upgrades. The audit's phones did, and pass the option.

**Tests.** "… is refused, since its path could change an answer" and "the map's ws:// URLs are dialled only on a trusted network", in `forged.test.ts`, failed first.
They replace "over ws:// a changed span hides no message", whose forger sat inside the client's own socket, where even TLS would not stop it.
