// Push-mock stands in for a push service. It prints each push once, however often it comes under its key.
//
//	go run ./examples/push-mock
package main

import (
	"flag"
	"io"
	"log"
	"net/http"
	"sync"
)

func main() {
	address := flag.String("listen", "127.0.0.1:7421", "the address to serve")
	flag.Parse()
	var seen sync.Map
	http.HandleFunc("POST /", func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, 4<<10))
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		} else if _, repeated := seen.LoadOrStore(r.Header.Get("Idempotency-Key"), true); !repeated {
			log.Printf("push %#q", body)
		}
	})
	log.Fatal(http.ListenAndServe(*address, nil))
}
