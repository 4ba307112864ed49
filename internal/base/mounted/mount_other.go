//go:build !linux

package mounted

func mountID(string) uint64 { return 0 }
