// Grant-server is the part of an app's backend that issues grants. It uses a stock JWT library
// and nothing from Shardline.
//
//	go run ./examples/grant-server -issuer .shardline/issuer.pem -password secret
//	curl -u ada:secret "http://127.0.0.1:7420/grant?identity=$(shardline key ada/identity.pem)"
package main

import (
	"crypto"
	"crypto/subtle"
	"flag"
	"fmt"
	"log"
	"net/http"
	"os"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// issue lets one device act as a user. Removing the user from a channel takes effect at the expiry,
// unless the backend revokes the grant.
func issue(issuer crypto.PrivateKey, user, identity string) (string, error) {
	now := time.Now()
	return jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.MapClaims{
		"sub":      user,
		"identity": identity,
		"iat":      now.Unix(),
		"exp":      now.Add(time.Hour).Unix(),
		"read":     map[string][]string{"channels": {"announcements", "general"}, "prefixes": {"club/"}},
		"post":     map[string][]string{"channels": {"general"}, "prefixes": {"club/"}},
	}).SignedString(issuer)
}

func main() {
	keyFile := flag.String("issuer", "issuer.pem", "the issuer's private key")
	password := flag.String("password", "", "every user's password, standing in for the app's own login")
	address := flag.String("listen", "127.0.0.1:7420", "the address to serve")
	flag.Parse()
	if *password == "" {
		log.Fatal("give a -password")
	}
	pem, err := os.ReadFile(*keyFile)
	if err != nil {
		log.Fatal(err)
	}
	issuer, err := jwt.ParseEdPrivateKeyFromPEM(pem)
	if err != nil {
		log.Fatalf("%s: %v", *keyFile, err)
	}
	http.HandleFunc("GET /grant", func(w http.ResponseWriter, r *http.Request) {
		user, given, _ := r.BasicAuth()
		if subtle.ConstantTimeCompare([]byte(given), []byte(*password)) != 1 {
			http.Error(w, "wrong password", http.StatusUnauthorized)
			return
		}
		grant, err := issue(issuer, user, r.FormValue("identity"))
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		fmt.Fprintln(w, grant)
	})
	log.Fatal(http.ListenAndServe(*address, nil))
}
