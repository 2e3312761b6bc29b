# In the background, the TypeScript client drops its links after 15 s of progress

**State:** fixed

**Found** as a lead by reading, and shown in the model: half of an outbox of 600 posts stayed unsent at 64 kbit/s, and a `history` failed while its page was arriving.

**Cause.** The 15 s counted from the app's last call.

**Fix.** They count from the last saved post too. A `history` keeps the links until it ends, which it does by itself on silence.

**Cost.** A phone stays awake for as long as its errand makes progress. Bytes on their way up do not count, since a stalled home gets repeats without end. So a single post that takes over 15 s, such as the largest under 70 kbit/s, waits for the foreground.

**Test.** The two tests "in the background" in `slow-reads.test.ts`, which failed first.
