//go:build !unix

package statedir

import "io/fs"

func device(fs.FileInfo) uint64 { return 0 }
