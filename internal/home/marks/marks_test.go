package marks

import "testing"

func TestOnlyMarksThatNoLogHasBothContradict(t *testing.T) {
	mark := Mark{Epoch: 1, Term: 5, Index: 100, TermStart: 90}
	for other, want := range map[Mark]bool{
		{}:               false,
		{1, 5, 95, 90}:   false,
		{1, 4, 89, 1}:    false,
		{1, 6, 101, 101}: false,
		{2, 6, 50, 50}:   false,
		{1, 5, 95, 0}:    false,
		{1, 5, 500, 80}:  true,
		{1, 4, 90, 1}:    true,
		{1, 6, 500, 100}: true,
		{1, 6, 50, 50}:   true,
	} {
		if mark.Contradicts(other) != want || other.Contradicts(mark) != want {
			t.Errorf("%+v and %+v: want %v", mark.Encode(), other.Encode(), want)
		}
	}
}
