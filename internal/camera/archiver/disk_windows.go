package archiver

import (
	"os"

	"golang.org/x/sys/windows"
)

// space returns nothing if it cannot be known.
func space(dir string) (free, size uint64) {
	if name, err := windows.UTF16PtrFromString(dir); err == nil {
		windows.GetDiskFreeSpaceEx(name, &free, &size, nil)
	}
	return free, size
}

// syncFile leaves a directory to NTFS's journal, since one that is open for reading cannot be flushed.
func syncFile(f *os.File) error {
	if info, err := f.Stat(); err != nil || info.IsDir() {
		return err
	}
	return f.Sync()
}
