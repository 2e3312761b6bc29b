# While a copy of its folder ran, `up`'s peers saved their posts in the copy

**State:** fixed

**Found** by a model-run tester of the operator's tools. None of eight acknowledged posts was in the folder that they were sent to.

**Cause.** `up` moved its bridges off the busy ports, but its peers dialled the addresses in their cached map first. The copy's bridges answered there with the right keys.

**Fix.** When the addresses change, `up` removes its peers' cached maps before it signs the new one.

**Cost.** None. A program of your own that has cached the old addresses still reaches whichever copy holds them.

**Test.** `TestUpKeepsItsPeersFromARunningCopyOfItsFolder`.
