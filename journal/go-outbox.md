# A Go peer's unsent posts outlast a crash

## The problem

`Send` keeps a message in memory and ends within 13 s. A model-run tester who wrote a desktop app needed its own journal and retry loop, about 40 lines, to get what the TypeScript client has.

## The call

Making `Send` durable whenever the peer has a folder was rejected. A refused send promises that it will never be saved, and every backend would pay for a sync.
So the outbox is a separate object, and the program opens it by name of its user. A tool that opens the same folder then sends nothing by accident, and a folder that another user's grants are used with sends nothing in that user's name.

The outbox uses only `SendAsync`, `WithKey` and `Behind`. Order across a crash needs nothing new, because a home already turns away the attempts of a user's earlier runs.

A failed post stays on disk, marked as failed. Dropping it, as the TypeScript client does, would lose it silently if it failed at start before the program had listed the posts. Retrying it would publish a muted user's post days later.

## The format

| option | verdict |
| --- | --- |
| An append-only log | One sync for many posts, but it needs compaction, and a saved post's text lingers until then. |
| An embedded database | The public package would gain a large dependency. |
| **One file for each post, with a checksum** | Chosen. Text leaves with its file, and damage costs one post. |

Only the last was built. Writing a 1 KB post took 0.99 to 1.17 ms, in three runs of 500 on a busy virtual machine. That is ample for a person, and too slow for a backend.

## Kills

A process was killed 60 times at random while it posted as two users, cancelled every fifth post, and had some writes fail on a limit of file size.
All 712 posts that `Send` had returned and that were not cancelled were saved once and in order. None was saved of the 216 that `Cancel` had ruled out, or of the 32 whose write had failed. No power was cut.
