# `export` never ended if its output was slower than the network's posts

**State:** fixed

A model-run tester of the connectors found it. A tail's `caught_up` was withheld in the same way.

**Cause.** A shard counted as caught up only at an answer with nothing more to come, so the goal moved with the head.

**Fix.** Each answer carries the shard's committed time. The first is the goal, until a reset gives another. It costs 9 bytes an answer, and needs the home's bridge to be of this release.

**Test.** `TestATailThatIsSlowerThanThePostsIsCaughtUpWithWhatCameBeforeIt`.
