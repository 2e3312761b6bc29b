# A TypeScript backend dropped its users' posts when its grant ran out

**State:** fixed

**Found** by a model-run tester. With `act_for` and `members`, 90 to 194 of 800 posts failed at a lapse, and a forbidden post was retried for ever.

**Cause.** The client guessed the reason from the claims, and matched `members` against its own name.

**Fix.** The bridge gives the reason. Beside 0.9.0 the guess goes by the user's name.

**Cost.** None.

**Test.** `sdk/js/test/denial-transcripts.test.ts` and `denial-cases.test.ts`.
