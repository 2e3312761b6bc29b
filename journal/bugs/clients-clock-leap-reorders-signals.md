# After a device's clock had leapt ahead, listeners could hear its old signal after a newer one

**State:** fixed

**Found** by a model-run tester. A TypeScript device signalled while its clock was an hour ahead. Later its bridge froze with a signal on the way, which then replaced a newer one.

**Cause.** Stamps never go back, so they stayed ahead. Each bridge then replaced them with its own time of arrival.

**Fix.** Stamps go by the steady clock. Bridges still cut a stamp down and do not refuse it, since that would silence a 0.9.0 client for the length of its leap.

**Cost.** A signal that is sent between a short sleep and the next beat ends earlier by the length of that sleep.

**Test.** `sdk/js/test/signaller.test.ts`.
