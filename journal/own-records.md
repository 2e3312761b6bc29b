# Keeping only the keys of TLS

## The problem

A `wss://` link held 16.4 KB of live heap, and the target is 15 KB with the collector's room. Of that, 6.3 KB were `crypto/tls`'s: 3.5 in two buffers that the ClientHello grows and nothing frees, 1.6 in keys, and the rest in the connection itself.

## The options

| option | verdict |
| --- | --- |
| Keep `crypto/tls` | It cannot come near the target. |
| Free its buffers through `unsafe` | Not built. It guesses at a private layout. |
| The kernel's TLS | These machines lack it. |
| **`crypto/tls` does the handshake, and `link/records` carries on with its keys** | Built. It keeps 1.8 KB, of which 1.5 are the two AES-GCM keys. |
| Also drop the key for reading while a link sleeps | Not built. By arithmetic it saves 0.75 KB, and makes 2 MB of garbage a second at 16,000 links, which needs more room than that. |

It is used for accepted connections with TLS 1.3 and AES. ChaCha20, TLS 1.2 and all dialled links stay with `crypto/tls`. The cipher is the standard library's either way.
By itself it [saves 9 KB a link, and about an eighth of a delivery's time](polled-links.md#what-each-change-gains), in two rough runs. A return costs about 20 µs more, for deriving the keys again.

## Why it is safe

- **The secrets** come from `KeyLogWriter`, in a copy of the settings that belongs to one connection. They go nowhere else.
- **No nonce is used twice.** A session ticket may already have used numbers. So `crypto/tls` seals one more record, which is never sent, and the number that opens it is the first free one. That also proves the derived key.
- **No byte is lost at the change.** `crypto/tls` is never given more than the rest of a record, so it has nothing that follows the client's Finished.
- **All that a client may still send is handled:** padding, empty records, alerts, and key updates in any pieces. Anything else is a fatal alert.

`FuzzConnDoesWhatCryptoTLSDoes` gives both implementations the same keys and the same sound or damaged records, ours in random pieces with timeouts between. They must read the same data and write the same bytes.
It ran 59,000 cases without a difference. One is allowed for: `crypto/tls` ignores a late ChangeCipherSpec, which RFC 8446 forbids.
A second reader, a model, reviewed the nonces, the unsent record and the reuse of buffers and descriptors, and found no fault.

No test negotiates AES-256 or ChaCha20, since Go's client and server always agree on AES-128 on these machines. Like `crypto/tls`, a connection never updates its keys by itself.
