# A healthy TypeScript start briefly reported `unavailable`

**State:** fixed

**Found** by a model-run tester who logged `status` while a client opened. The first link of a new client only fetches the map. The client closed it with the reason "no bridge of the shard has answered", and showed every reason for a close as its error until a bridge had welcomed it.

**Fix.** A link that the client ends because it is no longer needed has a reason of its own kind, which is never shown. That also covers a seed's dial that the map has overtaken, and a dial that another has beaten. The Go peer shows only refusals, and did not have the bug.

**Cost.** None is known, and nothing was measured.

**Test.** "a healthy start … reports no error", in `guest.test.ts`, failed first.
