# An app's own `"Operator": true` claim gave operator rights

**State:** fixed

**Found** by a model-run review of the code.

**Cause.** `encoding/json` matches names in any case, even `ſ` for `s`, and takes the last of two. So `"Sub"` changed the user, `"EXP"` the end, and `"Channel"` narrowed a revocation. It also turns broken text into U+FFFD, which can make two names one.

**Fix.** Grants, revocations and the HTTP API's bodies are read with `go-json-experiment/json`, which does none of that. Broken text is still allowed in a claim that is ignored. Maps and backup orders keep the old decoder, since only Shardline writes and signs them.

**Cost.** A backend that wrote our claims in another case, as an untagged Go struct does, must use the documented names.

**Tests.** Those of `internal/proto/access/claims_test.go`, which failed first.
