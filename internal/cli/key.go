package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/base/keyfile"
	"github.com/shardline/shardline/internal/proto/identity"
)

func keyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "key FILE",
		Short: "Print a key file's public key, making the file if there is none",
		Args:  Arguments(1, 1),
		RunE: func(_ *cobra.Command, args []string) error {
			if args[0] == "" {
				return errors.New("the key file's name is empty")
			}
			if err := os.MkdirAll(filepath.Dir(args[0]), 0o700); err != nil {
				return err
			}
			key, err := keyfile.ReadOrCreate(args[0])
			if err == nil {
				_, err = fmt.Println(identity.Of(key))
			}
			return err
		},
	}
}
