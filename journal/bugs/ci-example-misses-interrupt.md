# The manual's first TypeScript example could die of an interrupt

**State:** fixed

**Found** by CI on a crowded machine, where `package.test.ts` failed once with nothing on the example's standard error.

**Cause.** The example printed its last line, and only then listened for SIGINT. The test sends that as soon as it sees the line. A pause of 300 ms between the two gave the same failure.

**Fix.** The example listens as soon as its client is open. It then passes with that pause too. The test is unchanged.

**Test.** `package.test.ts`.
