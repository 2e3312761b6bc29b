# In TypeScript, pictures to one shard over a slow uplink were sent two or three times, and held texts up for a minute

**State:** fixed

**Found** by a model-run tester of the later fixes, on the real programs.

**Cause.** As [in Go](late-album-to-one-shard-jams-slow-uplink.md): a lone home's own flight did not count against the link's room, and its pace took every word for prompt. Attempts then expired in the socket.
The test showed a second cause. Every attempt lived 15 s, so under about 70 kbit/s the largest post was never saved, and was repeated for ever.

**Fix.** While a bridge tells of a slow upload, the room is one second of the rate that it reports, and the home's own flight counts. For a minute afterwards an attempt lives
one and a half times as long as it needs to cross, between 15 and 28 s.

**Cost.** A slow link idles for a round trip between two pictures. A text still waits for the picture that is crossing, and in the same shard for its turn after the next. Under 70 kbit/s the first attempt expires, since no rate is known yet,
and under about 38 kbit/s the largest post cannot cross in an attempt's life.

**Test.** "an album over … kbit/s keeps a text waiting for one picture" in `wide.test.ts`, which failed first at all three rates. The model's bridges now tell of slow frames and let attempts expire.
In the find, twelve pictures take 51 s where they took 103 and the link needs 49, and the slowest text waits 9 s where it waited 53.
