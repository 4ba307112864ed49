//go:build !linux

package source

// Ended is never known here, since a pipe with no name cannot be told from one that may get another writer.
func (Source) Ended() bool { return false }
