package archiver

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/base/testkit"
)

// openPiece returns the bytes of the one piece that was being written.
func (r *rig) openPiece() (data []byte) {
	for key := range archive.Dir(r.Dir).UnfinishedKeys(name) {
		if key != archive.OpenKey {
			data = testkit.Must(os.ReadFile(r.path(key)))
		}
	}
	return data
}

// spoilOpen replaces that piece.
func (r *rig) spoilOpen(data []byte) {
	for key := range archive.Dir(r.Dir).UnfinishedKeys(name) {
		if _, err := os.Stat(r.path(key)); err == nil {
			r.check(os.WriteFile(r.path(key), data, 0))
		}
	}
}

func TestTwoCardsThatLostPowerAreMergedWhole(t *testing.T) {
	t.Parallel()
	a, b := newRig(t), newRig(t)
	b.pass(20 * second)
	for _, r := range []*rig{a, b} {
		r.send(plain().units[:230], nil)
		r.close()
	}
	a.merge(b.Dir, a.Dir)
	for range 2 {
		a.wantClip(between(0, 9*second), plain().pictures[:226])
		a.wantClip(between(20*second, 29*second), plain().pictures[:226])
		a.start(a.Dir)
		a.close()
	}
}

// Earlier versions wrote each open piece twice.
func TestWhatALossOfPowerLeavesOfTheCopyChangesNothing(t *testing.T) {
	t.Parallel()
	for how, leave := range map[string]func([]byte) []byte{
		"all":          func(b []byte) []byte { return b },
		"nothing":      func([]byte) []byte { return nil },
		"half":         func(b []byte) []byte { return b[:len(b)/2] },
		"zeros":        func(b []byte) []byte { clear(b[len(b)/2:]); return b },
		"no start":     func(b []byte) []byte { clear(b[:512]); return b },
		"old bytes":    func(b []byte) []byte { copy(b[len(b)/2:], b[:512]); return b },
		"a lost block": func(b []byte) []byte { clear(b[len(b)/2:][:512]); return b },
	} {
		t.Log(how)
		r := newRig(t)
		r.send(plain().units[:230], nil)
		r.close()
		r.check(os.WriteFile(r.path(archive.OpenKey), leave(r.openPiece()), 0o640))
		for range 2 {
			r.wantListed(9*second, "h264 0-9.16")
			r.wantClip(between(0, 9*second), plain().pictures[:226])
			r.start(r.Dir)
			r.close()
		}
		if aside, _ := filepath.Glob(filepath.Join(r.Dir, name, "damaged", "*")); len(aside) > 0 {
			t.Errorf("%s: it sets aside %v", how, aside)
		}
	}
}
