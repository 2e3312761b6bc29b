package chain_test

import (
	"bytes"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/shardline/shardline/internal/proto/chain"
)

func TestADisplacedPostKeepsItsKeyAndFirstID(t *testing.T) {
	first, second, third := chain.NewID(5<<16, 1, 0, 7), chain.NewID(9<<16, 1, 1, 2), chain.NewID(12<<16, 1, 2, 4)
	imitation := "k first_id=" + second.String()
	for _, key := range []string{"k", "k  ", " ", "ключ", imitation, imitation + strings.Repeat(" ", 128-len(imitation)), strings.Repeat("x", 128)} {
		fields := chain.Fields{ID: first, User: "ada", Key: key, Payload: []byte("text")}
		post := chain.Record(chain.AppendRecord(nil, fields))
		if post.Displaced() || post.FirstID() != first || string(post.Key()) != key || !bytes.Equal(post.AsFirst(), post) {
			t.Errorf("the ordinary post with the key %q passes for a displaced one", key)
		}
		fields.ID, fields.FirstID = third, first
		twice, err := chain.NextRecord(post.Displace(second).Displace(third))
		if err != nil || !bytes.Equal(twice, chain.AppendRecord(nil, fields)) {
			t.Fatalf("displacing the post with the key %q twice gave %q, %v", key, twice, err)
		}
		if !twice.Displaced() || twice.ID() != third || twice.FirstID() != first || string(twice.Key()) != key || string(twice.Payload()) != "text" {
			t.Errorf("the displaced post with the key %q reads as %q, first %v", key, twice.Key(), twice.FirstID())
		}
		erased := chain.Record(chain.AppendErased(nil, twice))
		if !bytes.Equal(twice.AsFirst(), post) || !bytes.Equal(erased.AsFirst(), chain.AppendErased(nil, post)) {
			t.Errorf("the post with the key %q is not as it first was", key)
		}
		if other := chain.Record(chain.AppendWithID(nil, post, second)).Displace(third); other.Extend(chain.Hash{}) == twice.Extend(chain.Hash{}) {
			t.Error("the chain hash does not cover the first ID")
		}
		if field := twice[bytes.Index(twice, []byte("ada"))+4 : len(twice)-len(twice.Text())]; !utf8.Valid(field) || chain.CheckName("send key", string(field)) == nil {
			t.Errorf("the key field %q is not UTF-8, or a sender could choose it", field)
		}
	}
}
