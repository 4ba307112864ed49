//go:build !unix

package mounted

import "io/fs"

func device(fs.FileInfo) uint64 { return 0 }
