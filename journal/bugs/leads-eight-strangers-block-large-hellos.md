# Eight silent connections without a grant kept out large Hellos and map changes

**State:** fixed

A model-run tester of leads found it. A frame took its whole announced size from the strangers' 16 MiB before any of it had come, and kept that while its link was silent. One stranger could do the same to a relay.

A frame is charged as it arrives. When room is short, the link that has left most of it unfilled for longest, and for over 250 ms, is closed with a retry hint. A first try also counted the time that a frame had waited for room, and so closed the honest one. So a large Hello on a slow link can be asked to come again while others crowd in.

Test: `TestStrangersThatStopInAFrameKeepNobodyOut`, which failed first.
