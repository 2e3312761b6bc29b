# `history` with `before: false` threw where no app could catch it

**State:** fixed

**Found** by a model-run tester. An app without a type checker passed `before: shown.length > 0 && shown[0].id`. Its `catch` never ran, and Node exited with an uncaught error.

**Cause.** A falsy bound went into the query as if it were an ID. The frame is encoded later, from a timer, where nothing caught the error. A cursor whose `ends` was `false` or `0` passed its check in the same way.

**Fix.** A bound must be absent, an ID, a date or a cursor, and a cursor's `ends` must be absent or a string. Anything else rejects the call as `invalid`. So does any error in encoding a history request, so that a value which the checks miss costs only its own call.

**Cost.** None.

**Test.** `sdk/js/test/odd-arguments.test.ts`, of which 14 cases failed first.
