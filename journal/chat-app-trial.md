# A chat app from the manual alone

The question was whether an app team can build a chat from the manual without a workaround. A model-run tester read only the README and `docs/`, and not the guide's example.
Outside the checkout it wrote a strict TypeScript page on the packed client, and a Python backend over HTTP. A script drove five tabs of Chromium, as four devices of three users, against `shardline up`.

There were two short runs. In the second, one of the four bridges was killed and restarted six times. The script did not note which bridge each device used, so this is a trial of the manual, and no substitute for the audit.

| feature | what was checked | result in both runs |
| --- | --- | --- |
| Several tabs | Ten posts from a tab that closes at once | They came once, in order |
| Sidebar | The unread count, and a marker from another device | Exact, within 1.6 s |
| Reactions, edits, topic, pins | Another user's follower | Right, within 0.5 s |
| Typing, online | A signal, and three users on four devices | Right, within 0.5 s |
| Checked posts | A direct post, a bad one, a good one and its repeat | Denied, refused, and saved once |
| Kick | A club and one of its threads | Denied in both, but the followers of state were not told |
| Block | Posting and reading in a conversation | Posting was denied, and reading went on |

The page compiled at the first try. Each of the eight errors that the tester provoked named its cause.

## A kicked follower was not told

The manual said that a follower ends with the right to read. Eight seconds after the kick, the subscriptions, the watch and the listeners had ended, and the followers had not. They ended at the channel's next write, which they did not get.
A bridge holds a follower's request for up to 20 s, and it checked the rights only before and after that. The existing test wrote a value after its revocation and then waited 40 s, so it could not see this.

Checking each held request on a timer would have taken the bridge's lock once for each follower in each period. Instead the roster now tells a link when it narrows the link's rights, and the link denies the requests that they no longer cover.
In a third run, with four kills, the kicked followers had ended at the first check, 0.1 s after the denied post and read, and those of a muted user went on.
The fix does no work until a revocation comes. A grant's expiry does not go that way, so it is still reported only when the request ends, and the manual says so.

The first test of this passed without the fix, because it revoked the user everywhere. `TestARevocationEndsAFollowerOfAQuietChannel` revokes under a prefix, as a kick does, and fails without the fix.

## What the manual lacked

- The guide's grant used `members` for `private/`, so a blocked user could post to `private/bob/eve`, which Bob may read too. The example never shows that channel. Its grant now names each user's own channels whole, and the guide warns of the same thing under `dm/`.
- The guide did not say where a backend finds the issuer key, the network's key and the bridges' addresses. The tester listed `.shardline` to find them, which was its only workaround.
- A user who is let back in can post, but her ended subscriptions stay ended. The guide now says to open them again.
- No page named the fields of a TypeScript entry, count or `online` event, or said what an empty `about` list gives. The tester guessed the names, and the compiler confirmed them.
