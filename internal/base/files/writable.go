package files

import "os"

// CheckWritable says why no file can be made in a folder.
func CheckWritable(dir string) error {
	probe, err := os.CreateTemp(dir, ".probe")
	if err == nil {
		_, _ = probe.Close(), os.Remove(probe.Name())
	}
	return err
}
