# One malformed 2 KB read ended the links between bridges, and other users' history with them

**State:** fixed

A model-run tester of access found it. Frames of up to 2 KB went through a lenient parser that kept unknown fields. The query went on to its home in a slightly larger frame, where the strict parser ended the bridges' own link, again on each retry.

Every frame is walked strictly and loses its unknown fields where it is read, by one parser. A garbled one ends its sender's link. It costs a walk over small frames too.

Tests: `TestUnknownFieldsAreDroppedOrEndTheSendersLink`, and `TestPaddingInAQueryGoesNoFurtherThanItsBridge`, which brings back the padded query that an earlier test had given up. Both failed first.
