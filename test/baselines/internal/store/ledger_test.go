package store

import (
	"cmp"
	"strings"
	"testing"
)

func TestReaderCatchesEveryWrongAnswer(t *testing.T) {
	saved := ledger{channels: map[string][]entry{}}
	for _, seq := range []uint64{3, 1, 2} {
		saved.note("c", seq, []byte{byte(seq)})
	}
	for _, test := range []struct {
		seqs     []uint64
		payloads string
		limit    int
		want     string
	}{
		{[]uint64{1, 2, 3}, "\x01\x02\x03", 9, ""},
		{[]uint64{2, 3}, "\x02\x03", 2, ""},
		{[]uint64{1, 3}, "\x01\x03", 9, "3 came when 2 was due"},
		{[]uint64{1, 1}, "\x01\x01", 9, "1 came when 2 was due"},
		{[]uint64{1, 2}, "\x01\x02", 9, "1 acknowledged messages never came"},
		{[]uint64{1, 2, 3}, "\x01\x09\x03", 9, "another payload"},
		{[]uint64{3, 4}, "\x03\x04", 1, "after the last"},
	} {
		reader := saved.reader("c", test.limit)
		var err error
		for i, seq := range test.seqs {
			err = cmp.Or(err, reader.Accept(seq, []byte{test.payloads[i]}))
		}
		err = cmp.Or(err, checkDone([]*Reader{reader}))
		if (err == nil) != (test.want == "") || err != nil && !strings.Contains(err.Error(), test.want) {
			t.Errorf("%v: got %v, want %q", test.seqs, err, test.want)
		}
	}
}
