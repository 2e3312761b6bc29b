# Every repeated key in a TypeScript outbox stopped the posts behind it for a round

**State:** fixed

A model-run tester of clients' records found it: with every other post a repeat, 400 took 20 s.

**Cause.** An attempt named the post before it even when that had been answered as a repeat, and so had saved nothing with its salt. An error counted only for the first post.

**Fix.** A post keeps its outcome wherever it stands, and attempts name the nearest post without one. The app still hears the outcomes in order.

**A wrong try** cleared a kept error at a force, as a kept ack is. The seeded test then saved such a post behind a later one.

**Test.** "repeats and reused keys in one flight cost the posts among them one round in all" in `sender.test.ts`.
