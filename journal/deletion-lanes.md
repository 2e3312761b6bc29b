# Deletions have a lane of their own

> **Not in.** [The port](port.md) kept one lane for a user's posts and deletions.

A model-run tester's deletion waited 29.6 s behind the same moderator's post, which slow mode held back. In Go the deletion was refused together with that post, and told to wait out slow mode.

Both outboxes kept one order for all that a user sent to a channel. But a deletion names a message that is already saved, so its order among posts means nothing.
Each kind of record now has its own lane in a channel.

Letting a deletion jump the queue only while the lane rests was the other option. Each attempt names the one before it, so that would have meant rewriting attempts that are under way.

The cost is that a deletion and a post made just after it can be saved in either order. A program that cares waits for the first.
