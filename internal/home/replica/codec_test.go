package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/wire"
)

func FuzzARaftMessageIsDecodedAsTheLibraryDoes(f *testing.F) {
	whole, _ := proto.Marshal(&raftpb.Message{Type: raftpb.MsgApp.Enum(), Term: new(uint64(3)), Commit: new(uint64(9)), Entries: []*raftpb.Entry{
		{Index: new(uint64(1))}, {Index: new(uint64(2)), Data: []byte{}}, {Term: new(uint64(3)), Data: []byte("text")},
	}})
	for size := range len(whole) + 1 {
		f.Add(whole[:size])
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		want := new(raftpb.Message)
		wantErr := proto.Unmarshal(encoded, want)
		if got, err := decodeRaft(encoded); (err == nil) != (wantErr == nil) || err == nil && !proto.Equal(got, want) {
			t.Errorf("got %v (%v), want %v (%v)", got, err, want, wantErr)
		}
	})
}

func TestAnEncodedBatchHasItsSendsInOrder(t *testing.T) {
	sends := []*wire.Content{{Key: "a", Payload: make([]byte, 300)}, {}, {Key: "c"}}
	want, got := &savepb.Batch{Stamp: 5, Cutoff: 2}, new(savepb.Batch)
	err := got.UnmarshalVTUnsafe(encodeBatch(want, sends))
	for _, send := range sends {
		want.Sends = append(want.Sends, savepb.Encode(send))
	}
	if err != nil || !proto.Equal(got, want) {
		t.Errorf("got %v (%v)", got, err)
	}
}
