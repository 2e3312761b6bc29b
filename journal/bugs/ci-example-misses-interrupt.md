# The manual's first TypeScript example could die of an interrupt

**State:** fixed

**Found** by CI on a crowded machine, where `package.test.ts` failed once with nothing on the example's standard error.

**Cause.** The example printed its last line, and only then listened for SIGINT. The test sends that as soon as it sees the line. A pause between the two gave the same failure, but only once the example had been made to print its message before that line.

**Fix.** The example listens as soon as its client is open. It then passes with that pause too. The test is unchanged.

**Test.** `package.test.ts`.
