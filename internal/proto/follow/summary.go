package follow

import (
	"iter"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// PreviewBytes is the most of a payload that a preview has.
const PreviewBytes = 160

// Summary is all that a watcher learns of a channel. The zero value is that of an empty one.
type Summary struct {
	// ID is the newest record's.
	ID    chain.ID
	Posts uint64
	// Previewed is whether Preview is kept. That is never changed in place, and is nil if the newest post has lost its payload.
	Previewed bool
	Preview   *wire.Preview
}

// Same reports whether two summaries of one channel tell a watcher the same.
func (s Summary) Same(other Summary) bool {
	return s.ID == other.ID && s.Posts == other.Posts && (s.Preview == nil) == (other.Preview == nil)
}

// After returns the summary at the end of a run, which must begin no later than its head.
func (s Summary) After(run chain.Run) Summary {
	var newest chain.Record
	previewed := chain.IDFromBytes(s.Preview.GetId())
	for seq := s.ID.Seq() + 1; seq <= run.Through(); seq++ {
		record := run.Record(seq)
		if s.ID = record.ID(); record.CountsAsPost() {
			s.Posts, newest, previewed = s.Posts+1, record, s.ID
		} else if record.Deletes() == previewed {
			s.Preview, newest = nil, nil
		}
	}
	if s.Previewed && newest != nil {
		s.Preview = PreviewOf(newest)
	}
	return s
}

// PreviewOf copies the start of a post, or returns nil if it has no payload any more. It cuts text between characters.
func PreviewOf(record chain.Record) *wire.Preview {
	if record.Kind() != wire.Kind_KIND_POST || record.Erased() {
		return nil
	}
	id, payload := record.ID(), record.Payload()
	end := cutAt(payload, PreviewBytes)
	return &wire.Preview{Id: id[:], User: string(record.User()), Payload: slices.Clone(payload[:end]), Truncated: end < len(payload)}
}

func cutAt(payload []byte, most int) (end int) {
	end = min(len(payload), most)
	for end < len(payload) && end > max(most-utf8.UTFMax+1, 0) && !utf8.RuneStart(payload[end]) {
		end--
	}
	return end
}

// WithPreviewOf returns the summary with a preview of at most so many bytes, or with none for 0.
func (s Summary) WithPreviewOf(bytes int) Summary {
	if p := s.Preview; bytes == 0 {
		s.Preview = nil
	} else if len(p.GetPayload()) > bytes {
		s.Preview = &wire.Preview{Id: p.Id, User: p.User, Payload: p.Payload[:cutAt(p.Payload, bytes)], Truncated: true}
	}
	return s
}

// Brief is WithPreviewOf for a peer that can do without a preview's ID if that is the head's.
func (s Summary) Brief(bytes int) Summary {
	s = s.WithPreviewOf(bytes)
	if p := s.Preview; p != nil && chain.IDFromBytes(p.Id) == s.ID {
		s.Preview = &wire.Preview{User: p.User, Payload: p.Payload, Truncated: p.Truncated}
	}
	return s
}

// Frame returns the summary as a feed carries it.
func (s Summary) Frame(channel string) *wire.Summary {
	return &wire.Summary{Channel: channel, Id: s.ID[:], Posts: s.Posts, Previewed: s.Previewed, Preview: s.Preview}
}

// ParseSummary undoes Frame.
func ParseSummary(frame *wire.Summary) Summary {
	return Summary{ID: chain.IDFromBytes(frame.Id), Posts: frame.Posts, Previewed: frame.Previewed, Preview: clonePreview(frame.Preview)}
}

// AppendTo adds the summary to a peer's news.
func (s Summary) AppendTo(news *wire.Watched, number uint32, preview bool) {
	news.Numbers, news.Ids, news.Posts = append(news.Numbers, number), append(news.Ids, s.ID[:]...), append(news.Posts, s.Posts)
	if preview && s.Preview != nil {
		news.Previewed, news.Previews = append(news.Previewed, number), append(news.Previews, s.Preview)
	}
}

// SummariesIn undoes AppendTo. It yields nothing if the lists do not fit each other.
func SummariesIn(news *wire.Watched) iter.Seq2[uint32, Summary] {
	const idBytes = len(chain.ID{})
	return func(yield func(uint32, Summary) bool) {
		if len(news.Ids) != len(news.Numbers)*idBytes || len(news.Posts) != len(news.Numbers) || len(news.Previews) != len(news.Previewed) {
			return
		}
		previews := 0
		for i, number := range news.Numbers {
			s := Summary{ID: chain.ID(news.Ids[i*idBytes:]), Posts: news.Posts[i]}
			if previews < len(news.Previewed) && news.Previewed[previews] == number {
				s.Preview = clonePreview(news.Previews[previews])
				previews++
			}
			if s.Preview != nil && len(s.Preview.Id) == 0 {
				s.Preview.Id = slices.Clone(s.ID[:])
			}
			if !yield(number, s) {
				return
			}
		}
	}
}

// clonePreview returns a copy that holds on to no frame's memory.
func clonePreview(p *wire.Preview) *wire.Preview {
	if p == nil {
		return nil
	}
	return &wire.Preview{Id: slices.Clone(p.Id), User: strings.Clone(p.User), Payload: slices.Clone(p.Payload), Truncated: p.Truncated}
}
