// Package features times every feature through each interface that has it, at a usual size and at ten times that.
// It has only benchmarks, and the TypeScript client's need `npm ci` in sdk/js:
//
//	go test ./test/features -run '^$' -bench . -benchtime 1x -count 3
package features
