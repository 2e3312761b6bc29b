# A renewal that was cut inside a BEGIN line replaced the good certificate

**State:** fixed

**Found** by a model-run tester. The bridge served the leaf alone, and no client could verify it.

**Cause.** A cut was found by counting whole BEGIN lines.

**Fix.** A file whose last line is the start of a BEGIN line is cut too. So is a lone leaf whose issuer is an intermediate of the chain that is being served.

**Cost.** An operator who leaves the intermediate out on purpose must restart the bridge. The log says why the file is not taken.

**Test.** Three cases of `TestCertificatesAreReloadedAsPeopleReplaceThem`.
