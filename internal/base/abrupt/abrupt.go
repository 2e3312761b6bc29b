// Package abrupt abandons work that may never return, such as any on a disk that has failed.
package abrupt

// Run returns the result of work, or the cause that halt is first called with. It then leaves work as it is.
func Run(work func(halt func(cause error)) error) error {
	ended := make(chan error, 1)
	halt := func(cause error) {
		select {
		case ended <- cause:
		default:
		}
	}
	go func() { halt(work(halt)) }()
	return <-ended
}
