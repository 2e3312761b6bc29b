package node

import "testing"

func TestAReadMarkerMustLieBetweenTheLastSavedAndTheLastBegun(t *testing.T) {
	m := markers{saved: map[string]int{"club": 2}, begun: map[string]int{"club": 3, "hall": 4}}
	for i, each := range []struct {
		read  map[string]string
		right bool
	}{
		{map[string]string{"club": "2"}, true},
		{map[string]string{"club": "3", "hall": "4"}, true},
		{map[string]string{"club": "1"}, false},
		{map[string]string{"club": "4"}, false},
		{map[string]string{"hall": "4"}, false},
		{map[string]string{"club": "2", "zoo": "1"}, false},
	} {
		if err := m.check(each.read); (err == nil) != each.right {
			t.Errorf("read %d gave %v", i, err)
		}
	}
}
