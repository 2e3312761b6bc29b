package chain

// Redate gives a salt the date of another, and leaves its stem.
func Redate(salt []byte, as [SaltBytes]byte) { copy(salt[StemBytes:], as[StemBytes:]) }
