package server

import (
	"context"
	"maps"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

const (
	// A camera counts as being recorded while the store has its video of the last minute. A piece is some 10 s long.
	recordedLately = time.Minute
	// Every page with a live picture asks, so the store's answer serves for so long.
	latestGoodFor = 15 * time.Second
)

// latest knows until when the store has the cameras that have been asked about lately.
type latest struct {
	asking singleflight.Group

	mu       sync.Mutex
	byCamera map[string]lastStored
	swept    time.Time
}

type lastStored struct{ asked, until time.Time }

func (l *latest) recall(camera string, now time.Time) (lastStored, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now.Sub(l.swept) > latestGoodFor {
		maps.DeleteFunc(l.byCamera, func(_ string, s lastStored) bool { return now.Sub(s.asked) > latestGoodFor })
		l.swept = now
	}
	s := l.byCamera[camera]
	return s, now.Sub(s.asked) < latestGoodFor
}

func (l *latest) note(camera string, s lastStored) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byCamera == nil {
		l.byCamera = map[string]lastStored{}
	}
	l.byCamera[camera] = s
}

func (r *recordings) lookForLatest(ctx context.Context, camera string) (lastStored, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestLimit)
	defer cancel()
	release, err := acquire(ctx, r.glancing, 1)
	if err != nil {
		return lastStored{}, err
	}
	defer release()
	s := lastStored{asked: time.Now()}
	for p, err := range r.Pieces(ctx, camera, s.asked.Add(-recordedLately-archive.MaxPieceLength)) {
		if err != nil {
			return s, err
		}
		if p.Start.After(s.asked.Add(recordedLately)) { // it is from a clock that was ahead, and says nothing of the present
			break
		}
		if p.End().After(s.until) {
			s.until = p.End()
		}
	}
	r.latest.note(camera, s)
	return s, nil
}

// describeLatest says whether a camera is being recorded, to whoever opens the present.
func (r *recordings) describeLatest(w http.ResponseWriter, asked *http.Request, request archive.Request, _ token.Pass) error {
	now, span := time.Now(), token.Span(request.Within)
	if !span.Has(now) {
		return &archive.Refusal{Status: http.StatusForbidden, Why: request.Within.Why()}
	}
	s, known := r.latest.recall(request.Camera, now)
	if !known {
		found, err, _ := r.latest.asking.Do(request.Camera, func() (any, error) { return r.lookForLatest(asked.Context(), request.Camera) })
		if err != nil {
			return err
		}
		s = found.(lastStored)
	}
	answer := map[string]any{"recording": s.asked.Sub(s.until) < recordedLately}
	if s.asked.Sub(s.until) < recordedLately && span.Has(s.until) {
		answer["stored_until"] = archive.Time{Time: s.until}
	}
	reply(w, http.StatusOK, answer)
	return nil
}
