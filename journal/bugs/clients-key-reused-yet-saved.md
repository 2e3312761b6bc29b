# A post that failed with `key_reused` was saved afterwards, behind later posts

**State:** fixed

**Found** by a model-run tester. A post reused a key 2 s before that key's message expired. Its first attempt waited in a link, and its second got `key_reused`. Retention then freed the key, and the first was saved.

**Cause.** Both clients took the answer to hold for all open attempts.

**Fix.** The leader adds its committed time to the answer, as it does to a refusal. The post fails only once every other attempt with its key is answered, or had lapsed by that time. Until then it asks again twice a second. The same goes for the repeat of a send that ended unknown. In TypeScript, a post from before a restart has `maybeSaved`, since its earlier attempts are not known.

An answer has no time if it names a deleted message, comes from an older leader, or was decided in the log. The client then goes by its own estimate of the home's time.

**What failed.** At first the answer for a deleted message had a time too. The group simulator showed that this is false: the deleted message may be that very send.

**Not taken.** The home could withhold the error while the key's message is about to expire. It cannot know that an operator will shorten the retention.

**Cost.** Beside a lost attempt, the error and the posts behind it wait about 3 s in Go and HTTP, and 15 s in TypeScript, [unless the key is going to last](reused-key-holds-later-posts.md). A sender knows only its own run's attempts, so a new send's error says nothing of a dead run's.

**Tests.** The transcripts `reused-key*.txt`, `TestARepeatIsNotFailedForItsKeyWhileTheFirstSendIsOpen`, and `TestAReusedKeySettlesOnceTheOpenAttemptsHaveLapsed`. The last replaces a test that demanded the early answer.
