package encode

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/client"
)

const (
	// New encoders have warmUp to start before they are given pictures, and the old then have coolDown for those that they hold.
	warmUp, coolDown = 300 * time.Millisecond, 200 * time.Millisecond
)

// Succession is one set of layers after another. A change of codec or bitrate leaves no gap between them.
type Succession struct {
	Encoders *Encoders
	Write    func(client.Frame)

	present, next *Layers
	startedAt     time.Time // the next
	closing       sync.WaitGroup
}

// For returns the layers to which a picture of that size and rate is offered.
func (s *Succession) For(ctx context.Context, settings Settings, ladder Ladder, width, height int, rate float64) *Layers {
	start := func() *Layers { return s.Encoders.StartLayers(ctx, settings, ladder, width, height, rate, s.Write) }
	made := func(l *Layers) bool { return l.settings.Codec == settings.Codec && slices.Equal(l.ladder, ladder) }
	if s.present != nil && (s.present.rate != rate || !s.present.Suits(width, height)) {
		s.Close()
	}
	if s.next != nil && !made(s.next) {
		s.closing.Go(s.next.Close)
		s.next = nil
	}
	switch {
	case s.present == nil:
		s.present = start()
	case made(s.present):
	case s.next == nil:
		s.next, s.startedAt = start(), time.Now()
	case time.Since(s.startedAt) >= warmUp:
		old := s.present
		s.closing.Go(func() { time.Sleep(coolDown); old.Close() })
		s.present, s.next = s.next, nil
	}
	return s.present
}

// Close ends all encoders.
func (s *Succession) Close() {
	for _, l := range []*Layers{s.present, s.next} {
		if l != nil {
			l.Close()
		}
	}
	s.present, s.next = nil, nil
	s.closing.Wait()
}
