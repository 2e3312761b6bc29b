# A `null` among a grant's prefixes opened every channel, and `members` matched part of a name

**State:** fixed

A model-run tester of access found both through an unchanged peer.

`encoding/json` reads `null` in a list of strings as `""`, the prefix of everything. `members` split what followed the prefix, so under `team` the user `s` was a member of `teams/secret`.

A `null` entry makes the grant malformed, and `members` looks only at whole parts. Two more of the kind went with them: `"aud":[]` passed as absent, and `"channels":[""]` passed the test for moderating every channel.
A backend that relied on `dm-` covering `dm-ada/bob` for ada must use a prefix that ends in `/`.

Tests: `TestWhichGrantsAreTaken`, `TestMembersMatchesOnlyWholeParts` and `TestAChannelWithoutANameIsNotEveryChannel`, which failed first.
