package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"text/tabwriter"

	"golang.org/x/term"
)

func isTerminal(file *os.File) bool { return term.IsTerminal(int(file.Fd())) }

// outputFailure is the first error of a write whose command went on regardless. Main reports it.
var outputFailure atomic.Pointer[error]

// Stdout is for output that no command should stop halfway for.
var Stdout io.Writer = checkedOutput{}

type checkedOutput struct{}

func (checkedOutput) Write(text []byte) (int, error) {
	written, err := os.Stdout.Write(text)
	if err != nil {
		outputFailure.CompareAndSwap(nil, &err)
	}
	return written, err
}

// Say writes a line to Stdout, safe for a terminal.
func Say(line string) { fmt.Fprintln(Stdout, Printable(line)) }

// PrintJSON writes a value indented, and safe for a terminal.
func PrintJSON(w io.Writer, value any) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err == nil {
		_, err = fmt.Fprintf(w, "%s\n", printableJSON(text))
	}
	return err
}

// Table lines its rows up in columns when it is flushed.
type Table struct{ *tabwriter.Writer }

// NewTable starts a table.
func NewTable(w io.Writer) Table { return Table{tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)} }

// Row adds a row, with its cells made printable.
func (t Table) Row(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = Printable(fmt.Sprint(cell))
	}
	fmt.Fprintln(t, strings.Join(texts, "\t"))
}
