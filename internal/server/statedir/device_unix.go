//go:build unix && !linux

package statedir

import (
	"io/fs"
	"syscall"
)

func device(_ string, info fs.FileInfo) uint64 { return uint64(info.Sys().(*syscall.Stat_t).Dev) }
