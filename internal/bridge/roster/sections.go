package roster

import "github.com/shardline/shardline/internal/proto/wire"

// The members are split into sections, one for each of the driver's workers. Nothing ties a meshless member to
// another, so the workers push and beat to those at the same time. A worker changes only its own section and
// that section's members. Whatever needs more, it leaves for afterwards (journal/phone-workers.md).

// fewToSplit members take less time than it does to wake a worker.
const fewToSplit = 1024

// Crew is a driver's workers. Link n belongs to the worker n modulo their number.
type Crew interface {
	Workers() int
	// Split calls job for each worker, perhaps at the same time, and waits for them. A call may send only to its worker's links.
	Split(job func(worker int))
}

// section is one worker's share of the members.
type section struct {
	number int
	// slots are its part of the wheel.
	slots [beatSlots][]*member
	beats sameBeats

	// The rest is what a worker has done in one Split, and what it has left.
	pushed   uint64
	written  []*member
	unpushed []unpushed
	unbeaten []*member
	unswept  []*member
}

// sections is all of them.
type sections struct {
	list []*section
	crew Crew
}

func newSections(crew Crew) *sections {
	s := &sections{list: []*section{{}}, crew: crew}
	for crew != nil && len(s.list) < crew.Workers() {
		s.list = append(s.list, &section{number: len(s.list)})
	}
	return s
}

func (s *sections) of(link wire.LinkID) *section { return s.list[link%wire.LinkID(len(s.list))] }

// each runs a job, which visits so many members in all, for every section.
func (s *sections) each(members int, job func(*section)) {
	if members > fewToSplit && len(s.list) > 1 {
		s.crew.Split(func(worker int) { job(s.list[worker]) })
		return
	}
	for _, one := range s.list {
		job(one)
	}
}

// drain yields a list's entries, and leaves it empty with its room.
func drain[T any](list *[]T, visit func(T)) {
	entries := *list
	*list = nil
	for _, entry := range entries {
		visit(entry)
	}
	clear(entries)
	*list = entries[:0]
}
