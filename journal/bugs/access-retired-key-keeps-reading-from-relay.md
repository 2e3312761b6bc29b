# A relay went on serving a ticket that a retired key had signed

**State:** fixed

**Found** by a model-run tester, who signed a ticket for a year with a spare's key. Its holder still got every message 30 s after that key had been retired.

**Cause.** An edge remembered its ticket's user and end, but not its signer.

**Fix.** It remembers the signer too, and a new map prunes the edges whose signer it lacks. Relays are first in line for a map that retires a key.

**Cost.** The peers of a bridge that is removed lose their parents, and are fed by their new bridge until they have others.

An edge's life was not capped. Whoever holds a long ticket could simply show it again.

**Test.** `TestARelayEndsTheTicketsThatARetiredKeyHasSigned`, which failed first.
