version: v2
inputs:
  - directory: internal
plugins:
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-go]
    out: internal
    opt: paths=source_relative
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-go-vtproto]
    out: internal
    opt: [paths=source_relative, features=marshal+unmarshal_unsafe+size]
