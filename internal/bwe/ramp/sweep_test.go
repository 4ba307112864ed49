package ramp

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

const full = 2 * units.Mbps

var first = Ramp{Began: units.Instant(time.Hour)}

// read sweeps a link that is full at 2 Mbps. Its queue is given the backlog of a plain one, and says what befalls each packet.
func read(video units.Bitrate, queue func(s *path.Sample, backlog time.Duration)) Reading {
	const apart = 2 * time.Millisecond
	s, g := Sweep{}, &path.Gauge{Noise: time.Millisecond / 2}
	s.Begin(first, video, 300*units.Kbps, video, 4*full, time.Second)
	for at := s.From; s.Open; at = at.Add(apart) {
		p := path.Sample{Sent: path.Sent{At: at, Size: uint16(max(video, first.Rate(at)).In(apart)), Train: FirstID}}
		queue(&p, time.Duration(Backlog(at.Sub(first.Reaches(full)).Seconds())*float64(time.Second)))
		s.Observe(&p, g)
	}
	return s.Reading
}

func TestASweepReadsWhereTheLinkBecameFull(t *testing.T) {
	var shed time.Duration
	var mended bool
	for name, queue := range map[string]func(*path.Sample, time.Duration){
		"a plain queue":                     func(s *path.Sample, backlog time.Duration) { s.Queue = backlog },
		"one that other traffic half fills": func(s *path.Sample, backlog time.Duration) { s.Queue = backlog / 2 },
		"a shaper's":                        func(s *path.Sample, backlog time.Duration) { s.Queue = max(backlog-80*time.Millisecond, 0) },
		"one whose drop TCP mends": func(s *path.Sample, backlog time.Duration) {
			if s.Queue = backlog; backlog > 20*time.Millisecond {
				s.Queue, s.Dropped, mended = backlog+80*time.Millisecond, !mended, true
			}
		},
		"one that CoDel keeps short": func(s *path.Sample, backlog time.Duration) {
			if s.Queue = backlog - shed; s.Queue > 12*time.Millisecond {
				s.Lost, shed = true, shed+full.TimeFor(units.Bytes(s.Size))
			}
		},
	} {
		if r := read(300*units.Kbps, queue); !r.Full || r.Passed != 0 || r.Level < full.Times(0.96) || r.Level > full.Times(1.04) {
			t.Errorf("%s: %+v", name, r)
		}
	}
}

func TestTheQueueOfAViewersOwnKeyframeIsNoLimit(t *testing.T) {
	const video, lasts = 1200 * units.Kbps, 300 * time.Millisecond
	keyframe := first.Reaches(500 * units.Kbps)
	r := read(video, func(s *path.Sample, backlog time.Duration) {
		if s.Queue = backlog; s.At > keyframe && s.At.Sub(keyframe) < lasts {
			s.Size, s.Queue = 2*s.Size, time.Duration(Backlog(s.At.Sub(keyframe).Seconds())*float64(time.Second))
		}
	})
	if !Same(r.Level, full) {
		t.Errorf("it read %+v", r)
	}
}
