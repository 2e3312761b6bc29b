# After an outage of a minute, Chromium delayed the client's return past the 3 s

**State:** partly fixed

**Found** by a model-run tester of the TypeScript client, on the real programs.

**Cause.** Chromium doubles its delay of a page's WebSockets with each failure, up to a random 1 to 5 s. The client gave a dial up after 2 s, so three of four never left.

**Fix.** The client keeps Chromium's count. From 13 failures for each success, a dial gets 5 s more, and others are started beside it as before. A delay then only shifts the dials, and they reach the network at their usual rate.
If such a dial is refused only after a second, the browser is scattering them, and the client dials every 0.5 s to close the gaps. A welcome ends both, so a returning crowd keeps no old dials.

**Not taken.** Probing with `fetch` would stop every dial on a page whose policy allows only `wss:`. A stuck dial was feared to block its address for 7 s, but the dials to one address end 2.5 s apart, and each frees it for the next.

**Cost.** Every runtime keeps the count, so in a long cut a client has about eight open dials where it had three. Each delay is drawn anew, so no schedule gives certainty: see the figures.

**Test.** "… is back within 3 s of an outage" in `dialler.test.ts`, with a model of Chromium's delay and of one connection to an address at a time. Of 1,000 returns, these were late:

| outage | before | after |
| --- | --- | --- |
| Refuses dials; with one seat still dead | 118; 268 | 0; 2 |
| Loses them; with one seat still dead | 131; 272 | 0; 0 |

The find's script, with 40 real pages and an outage of a minute, held. The slowest page took 2.3 s, and 1.0 s in a run whose firewall dropped the dials.

**Left.** Those 2 in 1,000. "Chromium is always back within 3 s of an outage that refuses its dials, though one seat stays dead" in `dialler.test.ts` is expected to fail.
