version: "2"
linters:
  default: standard
  enable: [bodyclose, copyloopvar, errorlint, funlen, intrange, misspell, nilerr, revive, unconvert, unparam, usestdlibvars]
  settings:
    funlen:
      lines: 70
      statements: -1
    misspell:
      ignore-rules: [neighbour, neighbours, cancelled, dialler, dialled, dialling, labelled]
  exclusions:
    presets: [std-error-handling, common-false-positives]
formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/shardline/shardline]
