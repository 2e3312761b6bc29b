# A Go peer whose grant lapsed twice within 30 s lost its subscriptions

**State:** fixed

**Found** by a model-run tester who checked the clients' record against the promises: 40 peers with grants of 6 s stall for 4.3 s, twice.

**Cause.** There were three.

- A channel is tried once more after the backend's answer. That try, and the answer, outlived their grant, so the next lapse ended the channel.
- The backend's last 3 s were counted from the grant's end, even if the peer had stalled through them.
- The first beat after a stall has waited in the socket, and set the peer's time back by seconds. The ended grant then looked current, and its denial final.

**Fix.** A try and an answer end with their grant. The last call is timed from the end of a stall, which a late timer shows. For each grant, the renewal goes by the latest network time that it has seen.

**What failed.** The first fix mended only the tries. The second mended the answer too, passed its unit test, and the find showed more denials than before: the test's clock was never stale. A trace of the real run showed the third cause. Timing the last call from the appeal made a peer whose primary is cut off report its denial after 5.8 s. I did not make the uplink's clock itself monotone, since an attempt must never expire later than its sender thinks.

**Cost.** None that was measured.

**Test.** `TestAStallOverAGrantsEndNeverEndsItsChannels` tries grants of 2 to 12 s with every stall up to 6 s, and failed first. The find showed in 3 of 3 runs before the last cause was mended, and held in 3 of 3 after.
