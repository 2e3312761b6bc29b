# A certificate that did not match its key ended the bridge at its next start

**State:** fixed

**Found** by a model-run tester, from a lead. A renewal had written only one of the two files. Bridges that share those files would all have stayed down after a power cut. A draining bridge also took no renewal.

**Cause.** The first reading's error was fatal, and the reloading ended at the signal.

**Fix.** The bridge starts without a certificate, logs why, and takes one as soon as the files match. `/readyz` fails until then, or a rolling restart would cut all browsers off. A file that cannot be read is still fatal, since that is usually a mistyped flag. Reloading goes on through a drain.

**Test.** `TestABridgeWhoseKeyDoesNotMatchStartsAndIsNotReady`, which failed first. The drain has only the tester's script.
