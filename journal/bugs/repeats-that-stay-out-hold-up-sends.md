# Expired and erased posts held up their sender's next one after a force

**State:** fixed

**Found** by a model-run tester, before the [senders' repeats](stranded-posts-return-out-of-order.md) were released. A Go peer's 600 posts had expired before a force that missed two holders. Its next send was refused twice, and saved after 28 s.
With 600 erased posts, a TypeScript client's next one took 60 s.

**Cause.** Each repeat names the one before it, and the leader judged that order first. So it turned away only the first for good, and told the others to wait. Each cost a round trip and a rest.

**Fix.** The leader says that a repeat must stay out even if it is out of order. The Go peer's send now takes 0.1 s.

**Test.** `TestARepeatThatMustStayOutIsToldSoBehindAnother`.

**Since then.** That test went in 006ff058, when [senders stopped repeating acknowledged posts](../first-id.md).
