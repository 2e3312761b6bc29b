# Behind a burst of live messages, a TypeScript client on a slow link left a sound bridge

**State:** fixed

**Found** by a model-run tester, who asked for history behind 480 KB of mixed posts at 400 kbit/s. The client moved, and had the last post after 15.6 s. In 0.8.2 it stayed, and took 10.3 s.

**Cause.** [Large frames had come to excuse only their own time](phones-busy-channel-hides-deaf-bridge.md). The small frames and the hitches between them added up to a deaf bridge.

**Fix.** While large frames come, a wait is also excused for as long as the last live message has queued. Its age is taken against the link's quickest beat, since later beats wait in the same queue.

**Cost.** If a home's clock is behind the bridge's, or that is set back, deafness behind large messages is found that much later, though no later than in 0.8.2. A queue of only small messages still moves a client, as it does in 0.8.2.

**Test.** "an answer that queues behind large and small live messages is waited for" in `sdk/js/test/held-up.test.ts`, which failed first.
