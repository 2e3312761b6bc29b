# A channel's state with an empty tally was read as sound

**State:** fixed

**Found** by the store's `FuzzValues`.

**Cause.** A tally of zeros is never stored, but the decoder took one. So ten zero bytes after a channel's state did not count as damage. No answer was wrong.

**Fix.** Such a state is damaged. It costs nothing, since no release has written one.

**Test.** The second seed of `FuzzValues`.
