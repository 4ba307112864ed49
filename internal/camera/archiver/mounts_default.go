//go:build !linux

package archiver

import "os"

func openPath(*os.File) string { return "" }
