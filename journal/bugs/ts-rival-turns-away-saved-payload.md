# The TypeScript client said `key_reused` of the payload that the key did name

**State:** fixed

A model-run tester saw it six times, and listed it as a lead. While a post with a used key and new text waited in the outbox, a repeat of the saved text was rejected.

**Cause.** The outbox took its own waiting post for the key's message.

**Fix.** Both are queued, and the home decides.

**Cost.** A key that is reused offline fails when the post is attempted, and `send` itself resolves.

**Test.** "a rival in the outbox does not turn away the payload that its key names" in `keys.test.ts`.
