package operate

import (
	"fmt"
	"testing"
)

func TestStoredListsOpen(t *testing.T) {
	got := (&Network{Dir: "testdata"}).KnownLists()
	if fmt.Sprint(got.Issuers, got.DialRanges) != "[sTmSPryxW9M3giQJ42yOcKVogRjRVR9IyRvB9MPTjMo] [10.0.0.0/8]" {
		t.Errorf("they give %v", got)
	}
}
