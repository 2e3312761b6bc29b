# A TypeScript post waits without bound while the network is over its budget

**State:** open

It was a known exception in the promises. The client retries a refused post by itself, so it neither ends within 13 s, as a Go send does, nor arrives within 5 s. The app sees `waiting`, and can cancel it. Nothing is lost.

No fix was tried. A deadline would end the post as failed where today it is sent once there is room, and a phone's outbox is meant to outlast such times.

Test, expected to fail: "a post ends within 13 s while the network is over its budget" in `sdk/js/test/known.test.ts`. The real sender meets a home that refuses for a minute of virtual time, and the post has not ended by then.
