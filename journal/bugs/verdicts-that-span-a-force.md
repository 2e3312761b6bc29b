# Two more sends can be reported as failed across a force, and still take effect

**State:** open

**Found** by a model-run tester, who read the code beside [the invalid deletion](disks-N11-invalid-deletion-removes-retry.md).

1. A TypeScript post that got `key_reused` after a force lacked `maybeSaved`. That is [fixed](key-reused-after-force-hides-doubt.md).
2. A survivor lets any deletion in its log find its message under a later epoch (`Judge.Retarget`). If clocks went back with a first force, a retry can have the lost message's time and `seq`, and a second force then deletes it. Only a deletion that names the log's own epoch should be treated so.

There was no time for the fixes or their tests.
