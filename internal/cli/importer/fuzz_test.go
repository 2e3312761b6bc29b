package importer

import (
	"bytes"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/proto/chain"
)

func FuzzAFileIsLoadedWholeOrChangesNothing(f *testing.F) {
	const (
		expired  = `{"channel":"c","expired":2,"expired_deletions":1}` + "\n"
		deleted  = `{"id":"b","channel":"d","seq":7,"user":"bob","key":"k","time":"2020-01-02T00:00:00Z","deleted":true}` + "\n"
		deletion = `{"channel":"d","user":"bob","time":"2020-01-04T00:00:00Z","deletes":"b"}` + "\n"
		shared   = `{"channel":"c","by":"ada","shared":true,"time":"2020-01-05T00:00:00Z","name":"topic","base64":"AAE="}` + "\n"
	)
	for _, text := range []string{post, post + ended + like, post + shared, expired, deleted + deletion} {
		f.Add(text + end)
	}
	f.Fuzz(func(t *testing.T, text string) {
		s := new(shard)
		result, err := s.run(t, text)
		if err != nil {
			if s.state.File != nil || !strings.Contains(err.Error(), "nothing was imported") {
				t.Fatalf("the check passed, and the load gave %v", err)
			}
			return
		}
		for _, record := range s.records {
			if again, err := chain.NextRecord(record); err != nil || !bytes.Equal(again, record) {
				t.Fatalf("the record %x is unsound: %v", record, err)
			}
		}
		if uint64(len(s.records)) < result.Messages+result.Entries || s.state.Closed {
			t.Fatalf("%+v left %d records, and the shard as %v", result, len(s.records), &s.state)
		}
	})
}
