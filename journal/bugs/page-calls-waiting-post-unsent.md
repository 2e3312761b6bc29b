# Closing a second tab made the chat page show a waiting post as not sent

**State:** fixed

**Found** by a model-run tester, before the release. The post was then published after Dismiss.

**Cause.** A page that ends stores its unsettled posts, and only a page that starts left out those that were still in the outbox.

**Fix.** A running page leaves them out too.

**Test.** "closing another tab shows no waiting post as unsent", seen failing first.
