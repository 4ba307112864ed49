package ingest

import (
	"regexp"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// filmBehind has an encoder that makes no sender reports send five seconds of pictures, each so long after its capture.
func (b *browser) filmBehind(behind time.Duration) *browser {
	e := b.encodings[0]
	e.size, b.lose = 0, func(int) bool { return b.now.Sub(start)%second == 200*ms }
	for captured := b.now; captured < b.now.Add(5*second); captured = captured.Add(frameTime) {
		b.later(captured.Sub(b.now)+behind+ms, func() { b.encode(e, captured) })
	}
	return b
}

// Each late encoder sends just what its healthy twin does, so any rule shows both or neither.
func TestNoAgeIsStatedThatWasNotProved(t *testing.T) {
	for rule, tc := range map[string]struct {
		late  time.Duration
		open  func(t *testing.T, late time.Duration) *browser
		watch time.Duration
	}{
		"it was always behind": {second, func(t *testing.T, late time.Duration) *browser {
			// The camera's last publisher proved its ages, which says nothing of this one.
			return publish(t, &media.Camera{Timeline: 2, Basis: media.FromCapture}, 500).filmBehind(late)
		}, 6 * second},
		"its backlog ended its last session": {10 * second, func(t *testing.T, late time.Duration) *browser {
			first := publish(t, new(media.Camera), 500)
			first.run(2 * second)
			b := publish(t, first.camera, 600)
			b.now, b.read = first.now, first.read
			return b.filmBehind(late)
		}, 15 * second},
		"it kept its queue across sessions": {6 * second, func(t *testing.T, late time.Duration) *browser {
			return sequel{behind: 4 * second, then: late, lost: 6*second - late, counts: late == 0}.open(t)
		}, 90 * second},
		"our own pause hid its backlog": {880 * ms, func(t *testing.T, late time.Duration) *browser {
			d := dated{browser: fallenBehind(t, 30*ms, second, 500)}
			if late == 0 {
				d.catchUp()
			} else {
				d.pause(late, true)
			}
			return d.browser
		}, 10 * second},
	} {
		t.Run(rule, func(t *testing.T) {
			tc.open(t, tc.late).judgeAges(tc.watch)
			if fresh := tc.open(t, 0).judgeAges(tc.watch); fresh < 120 {
				t.Errorf("only %d frames of its healthy twin were shown", fresh)
			}
		})
	}
}

// judgeAges holds each frame that could be shown to the camera's basis, and returns how many there were.
func (b *browser) judgeAges(d time.Duration) (fresh int) {
	for end := b.now.Add(d); b.now < end; {
		for _, f := range b.run(ms)[media.Base] {
			if b.now.Sub(f.Captured) >= media.Deadline {
				continue
			}
			truth := f.captured
			if b.camera.Basis != media.FromCapture {
				truth = b.arrived[f.captured]
			}
			if fresh++; f.Captured > truth {
				b.t.Fatalf("a frame is said to be %v old from %v, and is %v", b.now.Sub(f.Captured), b.camera.Basis, b.now.Sub(truth))
			}
		}
	}
	return fresh
}

// This one is healthy, and its clock is slow. All that was measured is its timestamps.
func TestAnEncoderThatIsDarkForItsTimestampsIsNotCalledOld(t *testing.T) {
	b := sequel{behind: 4 * second, lost: second}.open(t)
	b.run(5 * second)
	reason := control.Status{Why: control.LateSource, Source: new(b.camera.Delay(b.now))}.Reason()
	if !regexp.MustCompile(`timestamps are \S+ behind`).MatchString(reason) || regexp.MustCompile(`\b(old|late)\b`).MatchString(reason) {
		t.Errorf("its viewers are told that %s", reason)
	}
}
