//go:build !unix

package statedir

import "io/fs"

func device(string, fs.FileInfo) uint64 { return 0 }
