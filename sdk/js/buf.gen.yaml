version: v2
inputs:
  - directory: ../../internal/proto/wire
  - directory: proto
plugins:
  - local: node_modules/.bin/protoc-gen-es
    out: src/gen
    opt: [target=ts, import_extension=js]
