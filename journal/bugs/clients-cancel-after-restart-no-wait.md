# A TypeScript post that was cancelled after a restart could be saved behind later ones

**State:** fixed

A review listed it as a lead, and a model-run tester of the clients showed it: `1 3 2`, after the next run had cancelled the restored "2".

**Cause.** The new run had made no attempt of that post, so it set no barrier, while the dead run's attempt was still on its way.

**Fix.** That of [K4](K4.md): the home turns the dead run's attempt away once a later post is saved. So those posts need not wait.

**Test.** "a post of a run without a storage is not saved behind the next run's" in `keys.test.ts` has the same stray attempt.
