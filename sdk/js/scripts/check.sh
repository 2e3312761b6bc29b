#!/bin/sh
# Everything that CI checks here. Arguments go to vitest. It needs Go, nginx, and Chromium on PATH or in $CHROMIUM.
set -eu
fresh=$(mktemp -d)
trap 'rm -rf "$fresh"' EXIT

npm run --silent generate -- --output "$fresh"
diff -r "$fresh/src/gen" src/gen || { echo "src/gen is out of date: npm run generate" >&2; exit 1; }
npm run --silent page -- "$fresh/page"
diff -rq "$fresh/page" ../../web/dist || { echo "web/dist is out of date: npm run page" >&2; exit 1; }
biome check --error-on-warnings --config-path biome.json . ../../web/src ../../examples/chat-app/src
tsc
vitest run "$@"
