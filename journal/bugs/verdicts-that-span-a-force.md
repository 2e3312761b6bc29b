# Two more sends can be reported as failed across a force, and still take effect

**State:** open

**Found** by a model-run tester, who read the code beside [the invalid deletion](disks-N11-invalid-deletion-removes-retry.md).

1. In TypeScript, a post that is unanswered in one epoch and gets `key_reused` in the next fails without `maybeSaved` (`popSettled` in `sending/home.ts`). It should have that flag if an attempt was lost before the force.
2. A survivor lets any deletion in its log find its message under a later epoch (`Judge.Retarget`). If clocks went back with a first force, a retry can have the lost message's time and `seq`, and a second force then deletes it. Only a deletion that names the log's own epoch should be treated so.

There was no time for the fixes or their tests.
