package archiver

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/base/testkit"
)

// platter has only what has been synced: each directory's names, and each file's bytes.
type platter struct {
	names map[string][]fs.FileInfo
	files []syncedFile
}

type syncedFile struct {
	fs.FileInfo
	data []byte
}

func (p *platter) sync(f *os.File) error {
	if info := testkit.Must(f.Stat()); !info.IsDir() {
		p.files = slices.Insert(p.files, 0, syncedFile{info, testkit.Must(os.ReadFile(f.Name()))})
		return nil
	}
	p.names[f.Name()] = testkit.Must(f.Readdir(0))
	return nil
}

func (p *platter) restore(from, to string) {
	os.Mkdir(to, 0o700)
	for _, info := range p.names[from] {
		if info.IsDir() {
			p.restore(filepath.Join(from, info.Name()), filepath.Join(to, info.Name()))
		} else if i := slices.IndexFunc(p.files, func(f syncedFile) bool { return os.SameFile(f.FileInfo, info) }); i >= 0 {
			os.WriteFile(filepath.Join(to, info.Name()), p.files[i].data, 0o600)
		}
	}
}

func TestALossOfPowerAtAnyMomentCostsUnderASecond(t *testing.T) {
	t.Parallel()
	root, p := t.TempDir(), &platter{names: map[string][]fs.FileInfo{}}
	r := &rig{TB: t, epoch: dusk, onFlush: func() {}, cutter: cutter{last: archive.Piece{Recorder: "a"}}, disk: newDisk(Config{Dir: filepath.Join(root, "new"), Camera: name, Log: slog.New(slog.DiscardHandler)})}
	var turn sync.Mutex
	r.sync = func(f *os.File) error {
		turn.Lock()
		defer turn.Unlock()
		if r.now > second {
			after := t.TempDir()
			p.restore(root, after)
			l := testkit.Must(archive.List(t.Context(), archive.Dir(filepath.Join(after, "new")), name, dusk, dusk.Add(r.now-second), dusk))
			if len(l.Holes)+len(l.Unknown) > 0 {
				return fmt.Errorf("a loss of power at %v leaves %+v", r.now, l)
			}
		}
		return p.sync(f)
	}
	r.check(r.claim())
	r.send(plain().units, nil)
	r.stop()
}

func TestTheNextRunFinishesAPieceThatACrashHasTorn(t *testing.T) {
	t.Parallel()
	for how, tear := range map[string]func([]byte) []byte{
		"cut short":         func(b []byte) []byte { return b[:len(b)-1] },
		"with a lost block": func(b []byte) []byte { clear(b[len(b)-700:][:512]); return b },
	} {
		t.Log(how)
		r := newRig(t)
		r.send(plain().units[:330], nil)
		r.close()
		r.spoilOpen(tear(r.openPiece()))
		r.wantListed(20*second, "h264 0-12.76, unknown 12.76-20")
		r.wantClip(between(0, 20*second), plain().pictures[:319])
		r.start(r.Dir)
		r.pass(20 * second)
		r.send(plain().units[:50], nil)
		r.stop()
		r.wantListed(22*second, "h264 0-12.76, h264 20-22, restart 12.76-20")
		r.wantClip(between(0, 22*second), slices.Concat(plain().pictures[:319], plain().pictures[:50]))
	}
}

func TestADamagedPieceIsNeverServed(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.send(plain().units, nil)
	r.stop()
	_, pieces := r.lists()
	data := testkit.Must(os.ReadFile(r.path(pieces[1].Key())))
	data[len(data)/2] ^= 1
	os.WriteFile(r.path(pieces[1].Key()), data, 0)
	if _, _, err := cut(t, r.store(), between(0, 30*second)); !errors.Is(err, archive.ErrCorrupt) {
		t.Errorf("a clip of it gets %v", err)
	}
	r.wantClip(between(20*second, 30*second), plain().pictures[500:])
	os.Remove(r.path(pieces[1].Key()))
	r.wantListed(30*second, "h264 0-10, h264 20-30, unknown 10-20")
}

func TestADirectoryHasOneAgentForEachCamera(t *testing.T) {
	t.Parallel()
	c := Config{Dir: t.TempDir(), Camera: name, Log: slog.New(slog.DiscardHandler)}
	first := newDisk(c)
	if err := first.claim(); err != nil {
		t.Fatal(err)
	}
	if _, err := Start(c); !errors.Is(err, errTaken) {
		t.Errorf("a second agent gets %v", err)
	}
	other := c
	other.Camera = "drone-2"
	testkit.Must(Start(other)).Close()
	first.close()
	testkit.Must(Start(c)).Close()
	c.Dir = filepath.Join(c.Dir, name, "lock")
	if _, err := Start(c); err == nil || !strings.Contains(err.Error(), "not a directory") {
		t.Errorf("a file as the directory gets %v", err)
	}
}

func TestAGatewayWaitsForADirectoryThatItHasUsed(t *testing.T) {
	t.Parallel()
	mount := filepath.Join(t.TempDir(), "mount")
	c := Config{Dir: filepath.Join(mount, "rec"), Notes: filepath.Join(t.TempDir(), "notes"), Log: slog.New(slog.DiscardHandler)}
	testkit.Must(StartFleet(c)).Close()
	os.RemoveAll(mount)
	os.WriteFile(mount, nil, 0o600)
	fleet, err := StartFleet(c)
	if err != nil {
		t.Fatal(err)
	}
	fleet.Close()
}
