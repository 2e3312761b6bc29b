package rig

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/shardline/shardline/internal/cli/localnet"
)

// In these scenarios one bridge at a time comes back with a disk that lacks something.

func disks(r *rig) {
	putBack := map[*node]func(){}
	for _, b := range r.shuffled() {
		r.down(b, "disk copied", 0, func() { putBack[b] = b.keepCopy() })
	}
	// Each loses its disk the moment the last is ready, so the data lives on only through recovery.
	for _, b := range r.shuffled() {
		r.down(b, "disk emptied", time.Second, b.wipe)
	}
	for _, b := range r.shuffled() {
		r.down(b, "old disk", time.Second, putBack[b])
	}
	for _, harm := range []string{"bytes flipped", "files cut short", "a file deleted", "bytes flipped", "files cut short", "a file deleted"} {
		r.damage(r.busiest(), harm)
	}
}

// stock saves more in every shard than a seat keeps of its log, so that whoever lacks it needs a snapshot.
func (r *rig) stock() {
	m := r.netmap()
	for range 4 {
		var channels []string
		for shard := range uint32(shards) {
			channels = append(channels, localnet.ChannelIn(m, shard, fmt.Sprintf("audit/stock%08x", r.random.Uint32())))
		}
		r.load.Stock(r.devices[0].Peer, channels)
	}
}

func refills(r *rig) {
	// One user stocks far more than the default lets it, and none of that may be refused.
	r.operate("network", "set", "--user-byte-rate", fmt.Sprint(1<<30), "--user-byte-burst", fmt.Sprint(1<<30))
	r.stock()
	for i, b := range r.shuffled() {
		r.down(b, "refills cut short", 0, func() {
			if i%2 == 0 {
				b.wipe()
			}
			r.stock()
			for range 4 {
				b.launch()
				time.Sleep(time.Duration(r.random.Int64N(int64(700 * time.Millisecond))))
				b.kill()
			}
		})
	}
	r.blackout(func() {})
}

// damage harms a bridge's files. If it then refuses to run, its folder is emptied, as the manual says.
func (r *rig) damage(b *node, harm string) {
	defer r.label("%s killed, %s", b.Name, harm)()
	b.kill()
	var paths []string
	must(filepath.WalkDir(b.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && need(entry.Info()).Size() > 0 {
			paths = append(paths, path)
		}
		return err
	}))
	for _, i := range r.random.Perm(len(paths))[:len(paths)/2+1] {
		content := need(os.ReadFile(paths[i]))
		at := r.random.IntN(len(content))
		if harm == "a file deleted" {
			must(os.Remove(paths[i]))
			break
		} else if harm == "files cut short" {
			content = content[:at]
		} else {
			content[at] ^= 0xff
		}
		must(os.WriteFile(paths[i], content, 0o600))
	}
	b.launch()
	r.rest(4 * time.Second)
	if b.ended() {
		b.discard()
		b.wipe()
		b.launch()
	}
	awaitReady(b)
}
