package cli

import (
	"fmt"

	"github.com/spf13/cobra"
)

// Arguments checks their number, and shows the usage line if it is wrong. A negative most is no limit.
func Arguments(least, most int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) < least || most >= 0 && len(args) > most {
			return fmt.Errorf("wrong number of arguments: the form is `%s`", cmd.UseLine())
		}
		return nil
	}
}

// Require makes flags mandatory. An empty value, as from an unset variable, does not count.
func Require(cmd *cobra.Command, flags ...string) {
	for _, flag := range flags {
		cobra.CheckErr(cmd.MarkFlagRequired(flag))
	}
	cmd.PreRunE = func(*cobra.Command, []string) error {
		for _, name := range flags {
			if flag := cmd.Flag(name); flag.Changed && flag.Value.String() == "" {
				return fmt.Errorf("--%s is empty", name)
			}
		}
		return nil
	}
}

// IfSet returns a flag's value only if the user gave one.
func IfSet[T any](cmd *cobra.Command, flag string, value *T) *T {
	if cmd.Flags().Changed(flag) {
		return value
	}
	return nil
}
