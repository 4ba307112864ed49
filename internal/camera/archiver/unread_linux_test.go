package archiver

import (
	"log/slog"
	"os"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestAFullDiskStillNotesWhereAPieceThatIsYetToBeReadHasGone(t *testing.T) {
	if t.Parallel(); !testkit.Isolated(t) {
		return
	}
	plain()
	dir := t.TempDir()
	kernel(t, "mount -t tmpfs -o size=4m tmpfs "+dir)
	defer syscall.Unmount(dir, syscall.MNT_DETACH)
	synctest.Test(t, func(t *testing.T) {
		testkit.Must(0, os.CopyFS(dir+"/"+name, os.DirFS(recordUnread(t).Dir+"/"+name)))
	})
	if os.WriteFile(dir+"/other", make([]byte, 4<<20), 0o600) == nil {
		t.Fatal("the disk is not full")
	}
	u := &uploader{disk: newDisk(Config{Dir: dir, Camera: name, Log: slog.New(slog.DiscardHandler)}), store: newMemory()}
	u.takeStock()
	p := u.next()
	testkit.Must(u.send(t.Context(), p))
	if err := u.release(t.Context(), p); err != nil || !exists(u.bookmarkPath(p.Start)) {
		t.Errorf("no bookmark leads to it: %v", err)
	}
}
