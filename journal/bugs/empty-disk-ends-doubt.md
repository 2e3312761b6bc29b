# A seat that came back empty ended the doubt that it had caused

**State:** fixed

A model-run tester suspected this by reading, and a test confirmed it. Two seats were in doubt, since the third had a message that they lacked. The third then started without its data folder, and the two went on without that message.

**Cause.** Seats are compared as of the earlier one's time, so an empty seat agrees with anything. The disk did not say whether a doubt came from a difference, or only from an upgrade.

**Fix.** The key `u` is 2 once another seat has been seen to differ. Only seats that have come as far as this one can end that doubt. Earlier releases read 2 as they read 1.

**Cost.** If the better disk is gone for good, the shard needs a force.

**Left.** A doubt that only follows an upgrade from format 2 still ends beside an empty seat, since one lost disk must not stall a shard whose other two agree.

**Test.** `TestADoubtOutlastsTheDiskThatCausedIt`.
