//go:build !linux

package camera

// ended is never known here, since a pipe with no name cannot be told from one that may get another writer.
func (Source) ended() bool { return false }
