# Behind a proxy that compresses, an event stream delivered nothing

**State:** fixed

**Found** by a model-run tester, with Express and its `compression()`.

**Cause.** Nothing told the proxy to leave the stream alone, so the events waited in its compressor.

**Fix.** Every answer has `Cache-Control: no-transform`, since history and state are streamed too.

**Cost.** A proxy no longer compresses history for an app.

**Test.** `TestNoProxyMayCompressAStream`.
