package relay

import (
	"github.com/steadycast/steadycast/internal/base/prefetch"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Each step here needs what the one before fetched, so it is taken for all the sessions before the next.

// Prefetch implements session.Prefetcher.
func (r *Relay) Prefetch(ids []session.ID) {
	var room [slice]party
	parties := room[:0]
	for _, id := range ids {
		parties = append(parties, r.parties[id])
		switch p := parties[len(parties)-1].(type) {
		case *watcher:
			prefetch.Of(p)
		case *source:
			prefetch.Of(p)
		}
	}
	for step := range 3 {
		for _, p := range parties {
			switch p := p.(type) {
			case *watcher:
				p.prefetch(step)
			case *source:
				p.prefetch(step)
			}
		}
	}
}

func (w *watcher) prefetch(step int) {
	switch {
	case w.feed == nil:
	case step == 0:
		prefetch.Of(&w.camera.move)
		w.feed.PrefetchState()
	case step == 2:
		w.feed.PrefetchForReport()
	}
}

func (s *source) prefetch(step int) {
	switch c := s.camera; {
	case s.ingest == nil:
	case step == 0:
		prefetch.Of(s.ingest)
		prefetch.Of(c)
	case step == 1:
		s.ingest.PrefetchStreams()
		prefetch.Of(c.record)
		prefetch.Slice(c.sources)
		prefetch.Slice(c.watchers[max(len(c.watchers)-slice, 0):])
		for l := range c.video.Tracks {
			c.video.Tracks[l].PrefetchHead()
		}
	default:
		s.ingest.PrefetchBuffers()
		prefetch.Slice(c.contenders)
	}
}

// prefetchForFrame readies the watchers who are sending a layer that has grown.
func (r *Relay) prefetchForFrame(watchers []*watcher, grown media.LayerSet) {
	for _, w := range watchers {
		prefetch.Of(w)
	}
	r.due = r.due[:0]
	for _, w := range watchers {
		if w.demand.Layers&grown != 0 {
			w.feed.Prefetch()
			r.due = append(r.due, w.id)
		}
	}
	if shell, ok := r.shell.(session.Prefetcher); ok {
		shell.Prefetch(r.due)
	}
	for _, w := range watchers {
		if w.demand.Layers&grown != 0 {
			w.feed.PrefetchForFrame()
		}
	}
}
