# In a Next.js 15 production build, the client never connected from the server

**State:** fixed

A model-run tester posted from a route handler. The client stayed `connecting`, with the error "b.mask is not a function".

**Cause.** `ws` loads the optional addon `bufferutil` if it can, and the bundler put an empty module in its place.

**Fix.** The Node entry sets `WS_NO_BUFFER_UTIL` while it loads `ws`, and then restores the environment. An application that has itself loaded the same copy of `ws` earlier has already made that choice, and needs the setting for its own sockets too.

**Options.** A mask of zeros avoids the addon, but breaks the WebSocket standard. A private copy of `ws` in the package would hide it from users' audits and overrides. We tried neither.

**Cost.** An application that shares this copy of `ws`, and loads it later, also masks in JavaScript.

**Test.** "a server bundle in which the optional bufferutil is an empty module can send" in `sdk/js/test/platforms.test.ts`.
