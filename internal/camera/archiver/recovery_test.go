package archiver

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/source"
)

func TestRecoveryKeepsWhatFollowsABadBit(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.send(plain().units[:230], nil)
	r.close()
	data := r.openPiece()
	data[bytes.Index(data, sample(plain().units[85]))+20] ^= 1
	r.spoilOpen(data)
	r.start(r.Dir)
	r.wantListed(9*second, "h264 0-3.16, h264 4-9.16, unknown 3.16-4")
	if times := r.wantClip(between(0, 9*second), slices.Concat(plain().pictures[:79], plain().pictures[100:226])); times[79] != 4*second {
		t.Errorf("the first picture after the damage is at %v", times[79])
	}
	aside := testkit.Must(filepath.Glob(filepath.Join(r.Dir, name, "damaged", "*")))
	if len(aside) != 1 || !bytes.Equal(testkit.Must(os.ReadFile(aside[0])), data) {
		t.Errorf("it sets aside %v", aside)
	}
}

func TestADiskThatGoesAndReturnsHasEveryFrame(t *testing.T) {
	t.Parallel()
	r, elsewhere := newRig(t), t.TempDir()
	r.send(plain().units, func(i int, _ *unit) bool {
		switch i {
		case 100: // which leaves its mount point empty
			r.check(os.Rename(r.Dir, filepath.Join(elsewhere, "disk")))
			r.check(os.Mkdir(r.Dir, 0o700))
		case 125:
			r.check(os.Rename(r.Dir, filepath.Join(elsewhere, "hidden")))
			r.check(os.Rename(filepath.Join(elsewhere, "disk"), r.Dir))
		}
		return true
	})
	if err := newDisk(r.Config).claim(); err != errTaken {
		t.Errorf("a second agent then gets %v", err)
	}
	r.stop()
	r.wantListed(30*second, "h264 0-30")
	r.wantClip(between(0, 30*second), plain().pictures)
}

// forbidding is a folder of which one part cannot be read.
type forbidding struct {
	fs.FS
	part string
}

func (f forbidding) Open(name string) (fs.File, error) {
	if name == f.part {
		return nil, fs.ErrPermission
	}
	return f.FS.Open(name)
}

func TestAFolderThatCannotBeReadHidesNoOther(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.flight()
	if found := r.piecesIn(forbidding{os.DirFS(r.path("")), "2027-01-08/23"}); len(found) != 1 || found[0].Number != 3 {
		t.Errorf("it finds %v", found)
	}
}

func TestAKillOnASlowDiskCostsUnderASecondAndOneSync(t *testing.T) {
	t.Parallel()
	v := plain()
	synctest.Test(t, func(t *testing.T) {
		const slow = 2 * second
		a, r := startAtDusk(t)
		a.disk.sync = func(*os.File) error { time.Sleep(slow); return nil }
		for i, u := range v.units {
			u.Arrived = time.Now()
			a.Unit(source.ID{Connection: 1}, u)
			time.Sleep(frame)
			if synctest.Wait(); i > 100 && i%5 == 0 {
				if l := testkit.Must(archive.List(t.Context(), r.store(), name, dusk, time.Now().Add(-second-slow), dusk)); len(l.Holes)+len(l.Unknown) > 0 {
					t.Errorf("a kill at %v leaves %+v", time.Since(dusk), l)
					break
				}
			}
		}
		r.check(a.Close())
	})
}

func TestAnHoursFolderThatCannotBeMadeHoldsUpNoVideo(t *testing.T) {
	t.Parallel()
	r, m := newRig(t), newMemory()
	r.check(os.WriteFile(r.path("2027-01-08"), nil, 0o600))
	r.flight()
	r.wantClip(between(0, 30*second), plain().pictures)
	if sent, err := r.uploaderTo(m).sendAll(t.Context()); sent != 3 || err != nil { // as from a disk that can only be read
		t.Errorf("it sends %d pieces with %v", sent, err)
	}
	r.check(os.Remove(r.path("2027-01-08")))
	if r.start(r.Dir); len(r.piecesIn(os.DirFS(r.path("")))) != 3 {
		t.Error("they are not put in their folders once that can be")
	}
}

func TestPiecesBehindLinksAreReadAndSent(t *testing.T) {
	t.Parallel()
	r, m := newRig(t), newMemory()
	pieces, _ := r.flight()
	for _, key := range []string{"2027-01-08", pieces[2].Key()} {
		moved := filepath.Join(t.TempDir(), "moved")
		r.check(os.Rename(r.path(key), moved))
		r.check(os.Symlink(moved, r.path(key)))
	}
	r.start(r.Dir)
	r.wantClip(between(0, 30*second), plain().pictures)
	if sent, err := r.uploaderTo(m).sendAll(t.Context()); sent != 3 || err != nil {
		t.Errorf("it sends %d pieces with %v", sent, err)
	}
}

func TestACameraThatCannotBeReadIsStillNamed(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.check(os.Symlink("drone-2", filepath.Join(r.Dir, "drone-2"))) // which not even root can read
	if names, err := r.store().Cameras(t.Context()); len(names) != 2 {
		t.Errorf("it names %v with %v", names, err)
	}
}
