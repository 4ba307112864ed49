package source

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestAPipeThatMayYetBringVideoHasNotEnded(t *testing.T) {
	named := Source{Name: filepath.Join(t.TempDir(), "pipe")}
	if err := syscall.Mkfifo(named.Name, 0o600); err != nil || named.Ended() {
		t.Errorf("a named pipe with no writer has ended, or %v", err)
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	source := Source{Name: fmt.Sprint("/dev/fd/", reader.Fd())}
	if source.Ended() {
		t.Error("it has ended, though its writer is only silent")
	}
	testkit.Must(writer.Write([]byte{0x47}))
	if writer.Close(); source.Ended() {
		t.Error("it has ended, with video still to be read")
	}
	testkit.Must(reader.Read(make([]byte, 1)))
	eventually(t, "it has ended", source.Ended)
}
