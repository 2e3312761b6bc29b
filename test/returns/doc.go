// Package returns tests the first flight of a device that comes back, frame by frame, and measures what that costs a bridge.
package returns
