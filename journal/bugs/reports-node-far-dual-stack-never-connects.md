# Under Node, a far client with only IPv4 never reached bridges that have both families

**State:** fixed

A model-run tester found it at a distance of 280 ms. The status said only "no link".

**Cause.** Node gives each address but the last 250 ms, and then drops the attempt.

**Fix.** `NodeSocket` tries the next address beside the earlier ones, and takes the first to answer, as the Go peer does. A longer timeout would have spent a dial's two seconds on dead addresses. The status now has the socket's error.

**Test.** "a far address is still waited for once the name's next has been tried" and the two tests after it, in `sdk/js/test/platforms.test.ts`. They stand in for the sockets, so only the tester's script ran Node's own choice over a slow path.
