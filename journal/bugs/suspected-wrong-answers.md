# Wrong answers that readers of the code suspect

**State:** open

Model-run testers found these by reading. None has been reproduced, and none has a test.

- A deletion that ends `invalid`, because a force has lost its message, can remain in an old log. After another force it would then remove a retry of that message.
- A post that expires just as a seat takes a longer retention can keep its preview until the channel's next post.
- Seats can get different counts of posts if the move to store format 7 meets damage in both a table of records and the table of tombstones. Seats do not compare their counts.
- The chat page counts deletions as unread if its read marker has no count and the channel has already moved on. Opening the channel ends that.
- A TypeScript user who is banned from everything gets no `ended` on a watch. A Go peer does.

One more follows from the design. A watch has no `reset`, so after a force the unread count is too low if new posts have made up for the lost ones. A head's ID has its epoch, so a watch could say so.
