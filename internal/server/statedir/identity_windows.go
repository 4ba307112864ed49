package statedir

import (
	"fmt"
	"os"
	"syscall"
)

// identity is as on Linux. NTFS counts each reuse of a file's number in that number, and gives a file the time of birth of one that it replaces.
func identity(file any) string {
	var info syscall.ByHandleFileInformation
	if f, ok := file.(*os.File); !ok || syscall.GetFileInformationByHandle(syscall.Handle(f.Fd()), &info) != nil {
		return ""
	}
	return fmt.Sprintf("%d-%d", info.FileIndexHigh, info.FileIndexLow)
}
