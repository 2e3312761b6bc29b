# A grant whose `exp` overflowed in milliseconds crashed every bridge that its peer dialled

**State:** fixed

A model-run tester of access found it: one peer with `exp` 9999999999999999 killed three of four bridges, and a revocation with that `exp` was confirmed and had no effect.

The date was compared as a `time.Time` and then used in milliseconds, where it was negative. The bridge took rights with no end for revoked ones, and indexed an empty list.

Every date claim is bounded to the years 1970 to 9999 where a token is decoded (`access/dates.go`), so a far `exp` means "never" and a far `iat` or `nbf` is in the future. It costs a second pass over a token's claims.

Test: `TestDatesOfAnySizeKeepTheirOrder`, a seeded property test, which failed first.
