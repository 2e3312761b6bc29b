# A bridge hung an orphaned relay below its own children, or too deep

**State:** fixed

**Found** by a model-run tester, in traces of [the deep mesh's unsteady test](flaky-mesh-test.md). Three seconds after some relays had died, up to 44 of 290 peers lost their parents at once. No message was lost, since the bridge feeds a peer that has no parent.

**Cause.** A bridge offers the relay with room that has reported the least depth. It looked at neither that relay's place nor the orphan's subtree.
An orphan stands at depth 1, so its own children report 2, and were often the best choice. That made a cycle. Any other choice could push the subtree past six hops, and all who stood there left their parents.

**Fix.** The bridge already knows the edges that it has offered. An orphan with children now gets only a parent outside its subtree, and shallow enough for all of it. If there is none, the bridge goes on feeding it, and may make it a root.

| runs of that test | all | a peer left a parent for its path | over 30 times | most peers without a parent at the count |
| --- | --- | --- | --- | --- |
| Before | 80 | 43 | 3 | 44 |
| Only cycles are avoided | 45 | 37 | 19 | 66 |
| Cycles and depth. **Chosen.** | 145 | 0 | 0 | 15 |

Avoiding only cycles was worse, probably since a refused cycle had kept the subtree from sinking. In 335 more runs with the fix, the most was 20.

**Cost.** An offer to a relay with children walks its subtree, as each push to it already does for the tags. A tall subtree may stay on its bridge for longer. Peers carried 83 to 93% just after the fault, much as before.
Edges that came with a peer from another bridge are unknown to this one, so the peers' own check of paths remains.

**Test.** `TestAnOrphanIsOfferedOnlyAParentThatCanCarryItsSubtree` fails without the fix.
