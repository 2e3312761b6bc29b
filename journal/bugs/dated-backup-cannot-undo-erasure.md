# The manual said that a dated backup undoes a wrong erasure

**State:** fixed

**Found** by a model-run tester. The restore erased again, and only lost later posts.

**Cause.** One column of a table stood for both retention and erasures. A restore erases again on purpose.

**Fix.** The table says so.

**Cost.** None, since only the manual changed.

**Test.** None, since the product is unchanged.
