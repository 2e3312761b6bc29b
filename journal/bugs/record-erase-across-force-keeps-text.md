# An `erase` that a force overtook succeeded, and left the user's text for good

**State:** fixed

**Found** by a model-run tester who checked the clients' record against the promises. 1,024 of 10,000 messages kept their text.

**Cause.** `erase` goes through a shard in pages. When a force undid the first pages, it went on from where it was, and noted the new epoch as done. So nothing repeated it.

**Fix.** A pass begins again when an answer is of another epoch than the one before. That holds for repeated erasures too.

**Cost.** One more pass in that case.

**Test.** `TestAnErasureBeginsAgainWhenAForceOvertakesIt`, which failed first. The find holds.
