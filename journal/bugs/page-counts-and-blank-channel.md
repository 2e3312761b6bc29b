# The chat page took deletion records for messages

**State:** fixed

**Found** by a model-run tester of the page: counts differed between users, a channel whose last 50 records were deletions was blank, deleted and own posts made a badge, a return moved the view, an outage was called a busy channel, and a draft passed to the next user.

**Cause.** The page did arithmetic on `seq`, which deletions use too, and counted its screenful in records.

**Fix.** It counts the rows that it has, and adds "+" where earlier ones are not loaded, since nothing says how many of those are deletions. It loads earlier records until it has a screenful. A room that is scrolled up takes no newest page ahead of its catch-up. A waiting post shows its error, and drafts are kept by user.

**Cost.** A long channel says "50+ messages" where it gave a figure.

**Test.** `page.test.ts`: "deletions fill no screen and count as no messages", "a reader who has scrolled up keeps what is in view", and the test of a change of name, which had asserted that the draft passes on. The text of a waiting post has no test.
