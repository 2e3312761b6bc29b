// Command nextrelease stands in for a later release, which has one more feature level and one more kind of record.
//
//	nextrelease build FILE                   writes that release's shardline command
//	nextrelease send DIR BRIDGE CHANNEL KEY  makes one attempt to save such a record, and prints its seq
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
)

const laterKind = 100

func main() {
	err := errors.New("usage: nextrelease build FILE | send DIR BRIDGE CHANNEL KEY")
	switch args := os.Args[1:]; {
	case len(args) == 2 && args[0] == "build":
		err = build(context.Background(), args[1])
	case len(args) == 5 && args[0] == "send":
		err = send(context.Background(), args[1], args[2], args[3], args[4])
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}
