// Package groupsim is a seeded simulation of one group. Its tests drive the real replica, admit
// and apply cores over a model of disks and links, and check the promises about saving.
//
//	export SHARDLINE_ALL_TESTS=1
//	go test ./test/sim/groupsim -runs 100000   # for long
//	go test ./test/sim/groupsim -seed 1234     # replay one run, with its faults
package groupsim
