# Whoever had once held a device's key could forge messages to that device

**State:** fixed

**Found** by a model-run tester, who read the code. No release had it.

**Cause.** The key of a peer's [tags](../seal-tags.md) was a hash of the bridge's private key and the peer's identity. Anyone with a copy of the device's key, such as a cloned folder, could connect once and be sent that tag key.
As the device's parent it could then make a valid tag for any text from any user, for as long as both keys lived. Without tags, a device's key lets its thief speak as the device, but not lie to it.

**Fix.** A bridge draws a random key for each link. That costs nothing, since a peer already forgot the key with its link.

**Test.** `TestEachLinkOfADeviceHasATagKeyOfItsOwn` failed first. It shows the shared key, and not the forgery that follows from it.
