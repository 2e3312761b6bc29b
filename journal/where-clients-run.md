# Clients where apps run

Model-run testers replayed situations from other systems' public bug reports. Four of them broke a client.

## A far name with two addresses

Node gives each of a name's addresses but the last 250 ms, and then abandons it. At a round trip of 280 ms, a host with only IPv4 never connected.

A longer timeout would only move the distance at which that happens, and would delay every dial whose first address is dead. So the client races the addresses itself, as the Go peer does: a new one every 250 ms, with the earlier ones left running.
`status.error` now has the socket's own error, whose absence had hidden the cause.

## Server bundlers

`ws` requires an optional native helper. Next.js 15 put an empty module in its place, so every frame of 48 bytes or more threw.

| option | why not |
| --- | --- |
| Tell users to keep the package out of the bundle | Each framework has another setting, and the default would still fail. |
| Node's own WebSocket | Node 20 has none, and a later one's cannot be dropped behind a frozen bridge. |
| A mask of zeros, which skips the helper | The WebSocket standard forbids it. |
| Ship a bundled copy of `ws` | Users could not update it. |
| **Set the variable by which `ws` skips the helper** | Chosen. It also turns the helper off for an app that loads `ws` later, unless the app sets the variable to an empty string. |

`npm run frameworks` builds Next.js 15 and 16, Nuxt, SvelteKit and a Metro bundle, and installs from a git URL. It took 6 minutes on two busy cores and needs the registry. So CI runs only a bundle with an empty helper, and Hermes.

## React Native

The test under Hermes had supplied a `TextDecoder`, which React Native 0.81 does not set up. The package now has an entry for React Native that installs one. Secure random numbers cannot come from JavaScript, so that polyfill remains the app's.
The Hermes on npm is older than React Native's, and no phone was used.

## EventSource polyfills and nginx

A polyfill resumes with `?lastEventId=`, which every stream now takes. The header wins, because a browser repeats its first URL with a fresh header.

Browsers send `Origin` with every `POST`, which the peer refuses. Clearing it in the proxy would let any site through that the browser does not mark as foreign, so the recipe clears only the proxy's own origin.

## Installing from git

npm installs only a repository's root. So the root has a second manifest that points into `sdk/js`, and a test keeps the two equal.
