# A watch has no reset, and the chat page can count deletions as unread

**State:** open

Model-run testers found these by reading, and have since reproduced them. Neither has a test on main.

- A watch has no `reset`. After a force or a rollback, the unread count is too low if new posts have made up for the lost ones.
- The chat page counts deletions as unread if its read marker has no count and the channel has already moved on. Opening the channel ends that.

[The unreleased work](../unreleased-work.md) has mends for both.
