// Package healsim runs the real healers of a whole fleet, over shards that are only sketched: a record, a leader and a
// copy that takes time. Package groupsim has the real seats.
package healsim
