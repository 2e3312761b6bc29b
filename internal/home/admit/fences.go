package admit

import "slices"

// fence waits for the attempts that were offered before it. Later ones do not put it off.
type fence struct {
	through uint64
	left    int
	passed  func()
}

// fences numbers the attempts, and counts those that have no answer.
type fences struct {
	offered    uint64
	unanswered int
	waiting    []*fence
}

func (f *fences) number() uint64 {
	f.offered++
	f.unanswered++
	return f.offered
}

func (f *fences) raise(passed func()) {
	if f.unanswered == 0 {
		passed()
		return
	}
	f.waiting = append(f.waiting, &fence{f.offered, f.unanswered, passed})
}

func (f *fences) answered(number uint64) {
	f.unanswered--
	f.waiting = slices.DeleteFunc(f.waiting, func(one *fence) bool {
		if number <= one.through {
			one.left--
		}
		if one.left == 0 {
			one.passed()
		}
		return one.left == 0
	})
}
