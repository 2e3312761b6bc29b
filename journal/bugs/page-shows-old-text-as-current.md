# The chat page showed an edited-away text as current, and hid edits that were waiting

**State:** fixed

**Found** by a model-run tester. After an offline change of channel the first text came back, and the next edit built on it. An offline edit showed as the old text, "saved", and was sent after Escape. The sidebar showed "password is hunter2" after it had been edited away.

**Cause.** The page dropped a channel's edits when it left the channel, and took "not read yet" for "not edited". It did not look at the outbox's writes. A watch's preview is always the first text.

**Fix.** `LiveState` keeps a value until it has a newer one, and says whether it knows a message. A row whose edits are not known hides its text for up to a second, then says so, and cannot be edited. `Notes` lays the outbox over the saved state, so a waiting edit shows as such and can be cancelled. `Previews` looks for an edit before it gives a text. [The design](../the-page-and-the-example.md) has more.

**Cost.** A room's first texts show one read of state later. One more read comes after a catch-up, and after each of the user's own edits and reactions. For each previewed channel one read, and for the ten newest a query of history and a follower. An edit in any other channel reaches the sidebar within a minute. A page that starts with no network still shows the stored first text, marked "edits not loaded".

**Test.** The first four and "the sidebar shows…" in `page-edits.test.ts`, which failed first.
