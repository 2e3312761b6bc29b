package peer

import (
	"os"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/proto/identity"
)

func TestAFolderOfAnotherFormatIsNotRead(t *testing.T) {
	folder := &Folder{dir: t.TempDir()}
	if err := os.WriteFile(folder.path(), []byte(`{"format":2}`), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, _, err := folder.load(identity.Key{}, identity.Key{}, nil); err == nil || !strings.Contains(err.Error(), "format 2") {
		t.Errorf("got %v", err)
	}
}
