package e2e

import (
	"bufio"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/test/e2e/cluster"
)

var (
	importedPosts = flag.Int("imported-posts", 1_000_000, "how many posts BenchmarkImport has")
	importedSpan  = flag.Duration("imported-span", 365*24*time.Hour, "over how much time those are spread")
)

// BenchmarkImport times the whole command, with its check of the file. A few of 20,000 channels have most of the posts.
func BenchmarkImport(b *testing.B) {
	path := filepath.Join(b.TempDir(), "history.jsonl")
	file := cluster.Must(os.Create(path))
	out, random := bufio.NewWriter(file), rand.New(rand.NewPCG(rand.Uint64(), 0))
	channels, began := rand.NewZipf(random, 1.1, 4, 20_000), time.Now().Add(-*importedSpan)
	for i := range *importedPosts {
		at, words := began.Add(time.Duration(i)*(*importedSpan/time.Duration(*importedPosts))), make([]string, 3+random.IntN(30))
		for w := range words {
			words[w] = fmt.Sprintf("%x", random.IntN(1<<20))
		}
		fmt.Fprintf(out, `{"id":"m%d","channel":"room-%d","user":"user-%d","time":%q,"text":%q}`+"\n",
			i, channels.Uint64(), random.IntN(100_000), at.Format(time.RFC3339), strings.Join(words, " "))
	}
	fmt.Fprintln(out, `{"end":true}`)
	must(out.Flush())
	must(file.Close())
	for _, shards := range []int{4, 128} {
		b.Run(fmt.Sprint(shards, "-shards"), func(b *testing.B) {
			c := cluster.Up(b, cluster.Size{Shards: shards, Bridges: 3, Peers: 1})
			began := time.Now()
			c.Operate("import", path)
			b.ReportMetric(float64(*importedPosts)/time.Since(began).Seconds(), "posts/s")
			if want := fmt.Sprintf(`{"end":true,"messages":%d}`+"\n", *importedPosts); !strings.HasSuffix(c.Operate("export"), want) {
				b.Errorf("the export does not end with %s", want)
			}
		})
	}
}
