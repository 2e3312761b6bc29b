# One channel's slow handler held back other channels for as long as its own catch-up took

**State:** fixed

A model-run tester of the TypeScript client found it: 17 s, beside a handler that took 800 ms an event.

**Cause.** Channels share a read and its credit, which returned only when a handler had finished. A channel was taken out of the read only if one event took over a second.

**Fix.** While other channels wait in the read, a handler holds a page's credit for 100 ms at most. A slow one then falls behind, and is taken out once an event has waited for a second.

**Cost.** Such a channel queues up to about a second's pages in memory, and the shared read is asked again.

**Test.** `slow-handler.test.ts`.
