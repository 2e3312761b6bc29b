# With a `crypto.subtle` that lacks Ed25519, the client could not open

**State:** fixed

A model-run tester imitated two React Native polyfills under Node. `Client.open` failed, although the package has its own Ed25519.

**Cause.** The client asked only whether `crypto.subtle` existed. It did the same for WebAssembly, which a page's policy can forbid.

**Fix.** It tries each once, and uses JavaScript if that fails. `IndexedDbStorage.open` now says that it needs `https://` or localhost where there are no Web Locks.

**Cost.** A process makes and checks one more signature at its start.

**Test.** The first three tests in `sdk/js/test/platforms.test.ts`. Nothing was run on a phone.
