package ingest

import (
	"errors"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session/contain"
)

// FinishPatience is how long a backlog may take to be read at a stop.
const FinishPatience = 10 * time.Second

// ErrUnread says that it took longer.
var ErrUnread = errors.New("the recording lacks its end, since a source's backlog could not be read to its end after the stop")

// Finish returns once all that has reached this machine has been observed. The stream must still be read meanwhile, and be closed after it.
func (s *Stream) Finish() error {
	defer s.loseIfRetrying()
	if s.finishing.Store(true); s.hangUp != nil {
		s.hangUp()
	}
	if err := s.awaitPace(); err != nil {
		return err
	}
	if video := s.rtp.Load(); video != nil {
		if err := contain.Call(func() error { video.giveUpMissing(); return nil }); err != nil {
			return err
		}
	}
	drain := s.drain.Load()
	if drain == nil {
		return nil
	}
	(*drain)()
	patience := FinishPatience
	if s.config.Trails { // only its silence can show that such a link holds no more
		patience *= 3
	}
	return AwaitEnd(s.ended, patience, func() int64 { return 0 })
}

// AwaitEnd returns ErrUnread once a count of progress has stood still for so long. The time is counted in steps, so that a pause of ours is only one.
func AwaitEnd(ended <-chan struct{}, patience time.Duration, progress func() int64) error {
	const step = 100 * time.Millisecond
	for waited, last := time.Duration(0), progress(); waited < patience; waited += step {
		select {
		case <-ended:
			return nil
		case <-time.After(step):
		}
		if now := progress(); now != last {
			waited, last = 0, now
		}
	}
	return ErrUnread
}

// awaitPace returns once units come no faster than they were filmed.
func (s *Stream) awaitPace() error {
	// A queue is read faster than it was filmed. The time is counted in steps, so that a pause of ours does not pass for a silence.
	const steps, step = 20, 10 * time.Millisecond
	for range FinishPatience / (steps * step) {
		from, waits := s.lastDTS.Load(), false
		for range steps {
			select {
			case <-s.ended:
				return nil
			case <-time.After(step):
				waits = waits || len(s.units) == queued
			}
		}
		if !waits && time.Duration(s.lastDTS.Load()-from).Abs() <= 2*steps*step {
			return nil
		}
	}
	return ErrUnread
}
