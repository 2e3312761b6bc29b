# A thawed bridge showed later heads to a dropped issuer's user

**State:** fixed

**Found** by a model-run tester, who froze a bridge while an issuer was dropped. A read that waited there was told of a head from after the drop.

**Cause.** The right was checked before the home was asked, and again only for channels that had pages to send.

**Fix.** Each query's right is checked again when the home has answered.

**Cost.** A read has one more check for each query.

**Test.** `TestARightThatEndsWhileTheHomeIsAskedShowsNoHead`, which failed first.
