package operate

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/shardline/shardline/internal/link/lobby"
	"github.com/shardline/shardline/internal/proto/identity"
)

// BackupRoute is where a bridge's admin address takes orders for a backup.
const BackupRoute = "POST " + backupPath

const (
	backupPath     = "/backup"
	backupAudience = "shardline backup"
)

// BackupHandler obeys an order signed with the bridge's own key: a JWT whose subject is the
// destination. The admin address is open to monitoring, which must not choose where a bridge writes.
func BackupHandler(bridge identity.Key, backup func(ctx context.Context, dir string) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var order jwt.RegisteredClaims
		_, err := jwt.ParseWithClaims(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "), &order,
			func(*jwt.Token) (any, error) { return bridge.Public(), nil },
			jwt.WithValidMethods([]string{jwt.SigningMethodEdDSA.Alg()}), jwt.WithExpirationRequired(), jwt.WithAudience(backupAudience))
		if err != nil {
			http.Error(w, "the order is not signed with this bridge's key: "+err.Error(), http.StatusForbidden)
			return
		}
		lobby.Admit(r)
		if err := backup(r.Context(), order.Subject); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		}
	})
}

// RequestBackup has the bridge at an admin address write a backup to a path on its own host.
func RequestBackup(ctx context.Context, admin string, key ed25519.PrivateKey, destination string) error {
	order, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.RegisteredClaims{
		Subject: destination, Audience: jwt.ClaimStrings{backupAudience}, ExpiresAt: jwt.NewNumericDate(time.Now().Add(time.Minute)),
	}).SignedString(key)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+strings.TrimPrefix(admin, "http://")+backupPath, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+order)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if reason, _ := io.ReadAll(io.LimitReader(response.Body, 4<<10)); response.StatusCode != http.StatusOK {
		return fmt.Errorf("the bridge made no backup: %s", bytes.TrimSpace(reason))
	}
	return nil
}
