package archiver

import (
	"errors"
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

func fewInodes(string) bool { return false }

// syncFile leaves a directory to NTFS's journal, since one that is open for reading cannot be flushed.
func syncFile(f *os.File) error {
	if info, err := f.Stat(); err != nil || info.IsDir() {
		return err
	}
	return f.Sync()
}

func isFull(err error) bool {
	return errors.Is(err, windows.ERROR_DISK_FULL) || errors.Is(err, windows.ERROR_HANDLE_DISK_FULL)
}
