# A crowd of phones dialled so often that its bridges had no time to let it in

**State:** fixed

**Found** on real hosts, with a sixty-fourth of `commonhall` on two-core bridges. After a zone's freeze, 742,985 dials timed out beside 70,765 handshakes, and deliveries took up to 234 s.

**Cause.** A WebSocket that waits at a door looks like one that is lost in a cut, so a phone dialled every 1.4 to 2 s for as long as it waited.

**Fix.** A door hangs up after 8 s. A Go or TypeScript client that sees this makes one dial at a time, with pauses. [The collapse](../the-collapse.md) has the options and the figures.

**Cost.** In a model, a crowd that needs 9 s is in after 14 s, where it took 10.5. A cut that begins in a crowd can cost a phone up to 20 s. Clients of 0.9.0 still dial as before.

**Tests.** The transcript `return-to-full-doors.txt` in both clients, `crowd-dials.test.ts`, and `TestADoorHangsUpOnAWebCallerThatItCannotLetIn`.
