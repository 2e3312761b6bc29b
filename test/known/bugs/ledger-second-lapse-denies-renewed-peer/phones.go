// Command phones runs some peers of the Go package. Their backend is `shardline grant`, and never fails.
package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"

	sl "github.com/shardline/shardline"
)

func main() {
	bin, dir, key, bridges, life := os.Args[1], os.Args[2], os.Args[3], strings.Split(os.Args[4], ","), os.Args[5]
	count, _ := strconv.Atoi(os.Args[6])
	ctx := context.Background()
	for i := range count {
		time.Sleep(10 * time.Millisecond)
		go func() {
			user := fmt.Sprint("phone", os.Getpid(), "-", i)
			p, err := sl.Open(ctx, sl.Options{Network: key, Bridges: bridges, Grant: func(ctx context.Context, id string) (string, error) {
				b, err := exec.CommandContext(ctx, bin, "grant", user, "--dir", dir, "--identity", id, "--read", "*", "--lifetime", life).Output()
				fmt.Println(time.Now().Format("15:04:05.000"), user, "GRANT", err)
				return strings.TrimSpace(string(b)), err
			}})
			if err != nil {
				panic(err)
			}
			for {
				from := map[string]sl.Position{}
				for c := range 20 {
					from[fmt.Sprint("c", c)] = sl.Now()
				}
				s, err := p.Subscribe(ctx, from)
				if err != nil {
					panic(err)
				}
				fmt.Println(time.Now().Format("15:04:05.000"), user, "READY")
				for e := range s.Events(ctx) {
					if e.Kind == sl.EventDenied {
						fmt.Println(time.Now().Format("15:04:05.000"), user, "DENIED", e.Channel, e.Err)
						break
					}
				}
				s.Close()
				time.Sleep(time.Second)
			}
		}()
	}
	select {}
}
