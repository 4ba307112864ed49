package archiver

import (
	"log/slog"
	"os"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/archive/s3test"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/verify"
)

func TestAFullDiskStillNotesWhereAPieceThatIsYetToBeReadHasGone(t *testing.T) {
	if t.Parallel(); !testkit.Isolated(t) {
		return
	}
	plain()
	dir := t.TempDir()
	kernel(t, "ip link set lo up; mount -t tmpfs -o size=4m tmpfs "+dir)
	defer syscall.Unmount(dir, syscall.MNT_DETACH)
	synctest.Test(t, func(t *testing.T) {
		testkit.Must(0, os.CopyFS(dir+"/"+name, os.DirFS(recordUnread(t).Dir+"/"+name)))
	})
	if os.WriteFile(dir+"/other", make([]byte, 4<<20), 0o600) == nil {
		t.Fatal("the disk is not full")
	}
	c := Config{Dir: dir, Camera: name, Store: testkit.Must(archive.OpenS3(s3test.Start(t).URL)), Log: slog.New(slog.DiscardHandler)}
	u := &uploader{disk: newDisk(c), store: c.Store}
	u.takeStock()
	pieces, _ := u.lists()
	for _, p := range pieces {
		testkit.Must(u.send(t.Context(), p))
		testkit.Must(0, u.release(t.Context(), p))
		os.WriteFile(dir+"/"+p.UnreadName(), make([]byte, 4<<20), 0o600) // so that it is full again
	}
	restarted := &uploader{disk: newDisk(c), store: c.Store}
	restarted.takeStock()
	(&Archiver{Config: c, disk: restarted.disk, uploader: restarted}).proofread(t.Context(), verify.NewAllowance(1))
	l := testkit.Must(archive.List(t.Context(), c.Store, name, dusk, dusk.Add(20*second), dusk))
	if got := told(t, c.Store, 0, 20*second); got != "h264 0-20, loss 12.4-13" || len(l.Unchecked()) > 0 || exists(u.path(pieces[1].Key())) {
		t.Errorf("the store lists %s, of which %v is unchecked", got, l.Unchecked())
	}
}
