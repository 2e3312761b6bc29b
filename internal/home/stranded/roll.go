package stranded

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/base/durable"
)

// Roll is a file outside the data folder that names the files with due posts. It stays when that folder is replaced, and so
// shows that posts have gone with it. Its first line is the Owner, and each other is a name. With no Path, nothing is stored.
type Roll struct{ Path, Owner string }

// read takes another owner's for an empty one.
func (r Roll) read() (names []string, _ error) {
	text, err := os.ReadFile(r.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if owner, rest, _ := strings.Cut(string(text), "\n"); owner == r.Owner {
		names = strings.Fields(rest)
	}
	return names, err
}

func (r Roll) write(names []string) error {
	if r.Path == "" {
		return nil
	}
	return durable.WriteFile(r.Path, []byte(strings.Join(slices.Concat([]string{r.Owner}, names), "\n")+"\n"), 0o644)
}

// enroll stops nothing if it fails, as the witness does not.
func (f *Files) enroll(names []string) {
	if slices.Equal(names, f.enrolled) {
		return
	}
	f.enrolled, f.changed = names, true
	if err := f.roll.write(names); err != nil {
		f.logger.Error("cannot note outside the data folder which files have stranded posts", "error", err)
	}
}

// setEnrolled adds a name or takes it out.
func (f *Files) setEnrolled(name string, enrolled bool) {
	if at := slices.Index(f.enrolled, name); at < 0 && enrolled {
		f.enroll(slices.Concat(f.enrolled, []string{name}))
	} else if at >= 0 && !enrolled {
		f.enroll(slices.Concat(f.enrolled[:at], f.enrolled[at+1:]))
	}
}

func (f *Files) hasVanished(name string) bool {
	_, there := f.spans[name]
	return !there
}
