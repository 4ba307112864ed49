// Package hls follows a playlist of HTTP Live Streaming (RFC 8216) or a manifest of DASH, and gives the bytes of its best rendition's segments, each once and in order.
// It asks again for a segment that fails, follows a packager that restarts, and outlives a server that is down. It parses no video.
//
// playlist.go, variant.go and manifest.go read the lists, choice.go says which rendition to read, position.go which segments are new, and schedule.go when to ask for more.
// unseen.go asks the server which flight a list is of, and sequel.go where another rendition goes on from one that has ended.
// fetch.go makes one request, and segment.go makes it again. journal/decisions/cameras/reading-hls-in-go.md has the reasons.
package hls

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/camera/dash"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

// Config says where a playlist is.
type Config struct {
	Get Getter
	URL *url.URL
	// Lost is told of video that the playlist has had, and that will never be given.
	Lost func(why error)
	// Failed is told why a request has, and nil once a segment has come again.
	Failed func(why error)
	// Chosen, if set, is told of each change of rendition. The best has the rank 0.
	Chosen func(rank int)
	// Accepts, if set, takes the start of a segment that is neither MPEG-TS, fragmented MP4 nor WebM, and reports whether its reader can use that.
	Accepts func(start []byte) bool
	// After, if set, reads a segment of which only the format, Init and Key are set. If that has a picture,
	// it returns how much later the first one's timestamp is than the newest that has been given.
	After func(s *Segment, body io.Reader) (by time.Duration, known bool)
}

// Follower is one reader's place in a playlist.
type Follower struct {
	config     Config
	fetcher    fetcher
	media      resource // the playlist that has the segments
	choice     choice
	resolved   time.Time
	position   position
	schedule   schedule
	lastPoll   time.Duration // took so long, up to half of mostPatience
	answered   time.Time     // when the playlist last came
	blind      time.Duration // the longest that it has failed for, since one was believed
	endChecked time.Time     // when a list that has ended last was
	failing    bool          // the playlist is
	begun      bool          // a segment has been given
	endsLines  bool          // the last playlist ended its last line
	// What the next segment is to be told of those that were passed over.
	afterLoss, afterGap bool
	period              string // of a manifest, which the last segment was in

	init     resource
	initData []byte

	retrying atomic.Pointer[error] // why the present segment last failed, if giving it up would be a loss
}

var errEmpty = fmt.Errorf("its playlist has no segment yet: %w", io.EOF)

// Follow takes the text that a URL has brought, and the URL to which redirects had led.
// A live playlist is joined three segments from its end, and one that has ended at its start.
func Follow(ctx context.Context, c Config, text []byte, at *url.URL) (*Follower, error) {
	f := &Follower{config: c, fetcher: fetcher{get: c.Get}, resolved: time.Now(), answered: time.Now()}
	f.choice.noVideo = map[int]bool{}
	list, err := f.resolve(ctx, text, at, mostPatience)
	if err != nil {
		return nil, err
	}
	if list.ended && list.trimmed {
		return nil, errTooMany
	}
	f.begin(list)
	return f, nil
}

// begin takes the first playlist that has segments.
func (f *Follower) begin(list *playlist) {
	f.position, f.begun = position{lost: f.config.Lost}, false
	f.position.begin(f.resolved, list)
	f.schedule.seek(f.resolved, list.target)
	f.forget()
}

// Target returns the longest that a segment should last.
func (f *Follower) Target() time.Duration { return f.position.list.target }

// Ended reports whether the playlist says that it will have no more segments.
func (f *Follower) Ended() bool { return f.position.list.ended }

// Exhausted reports whether every segment that is listed has been given, or told as lost.
func (f *Follower) Exhausted() bool { return len(f.position.wanted) == 0 }

// patience returns how long a server may be silent before it is asked again.
func (f *Follower) patience() time.Duration { return max(leastPatience, f.Target()*3/2, 2*f.lastPoll) }

// resolve takes the source's own playlist, and returns the one that has the segments.
func (f *Follower) resolve(ctx context.Context, text []byte, at *url.URL, patience time.Duration) (*playlist, error) {
	list, err := f.parse(text, at)
	if err != nil {
		return nil, err
	}
	if len(list.variants) == 0 {
		f.media, f.choice.all, f.choice.rank = resource{base: at, uri: at.String()}, nil, 0
		return withSegments(list)
	}
	wasMaster := f.choice.all != nil
	f.choice.offer(list, at)
	if !wasMaster {
		return f.chooseFirst(ctx, patience)
	}
	f.media = f.choice.all[f.choice.rank]
	return f.load(ctx, f.media, patience)
}

// parse leaves out a last line that has no end, if the server ended the last line before. The playlist was read as it was written, or broke off.
func (f *Follower) parse(text []byte, at *url.URL) (*playlist, error) {
	if dash.IsManifest(text) {
		return masterOf(text, at)
	}
	list, err := parse(text, at)
	if err != nil || len(list.variants) > 0 {
		return list, err
	}
	end, expected := bytes.LastIndexByte(text, '\n')+1, f.endsLines
	f.endsLines = end == len(text)
	if expected && !f.endsLines {
		return parse(text[:end], at)
	}
	return list, nil
}

func (f *Follower) load(ctx context.Context, media resource, patience time.Duration) (*playlist, error) {
	text, head, err := f.fetcher.whole(ctx, media, patience)
	if err != nil {
		return nil, err
	}
	if dash.IsManifest(text) {
		list, err := playlistOf(text, head, media.rank)
		if err != nil {
			return nil, err
		}
		f.position.number(list)
		return withSegments(list)
	}
	list, err := f.parse(text, head.Request.URL)
	if err != nil {
		return nil, err
	}
	if len(list.variants) > 0 {
		return nil, errors.New("its master playlist names another")
	}
	return withSegments(list)
}

func withSegments(list *playlist) (*playlist, error) {
	if len(list.segments) == 0 {
		return nil, errEmpty
	}
	return list, nil
}

// reload begins at the source's own URL if the playlist has failed or stands still, since the session that a server gave it may have ended.
func (f *Follower) reload(ctx context.Context, now time.Time) (*playlist, error) {
	const stale = 3 // target durations
	standsStill := now.Sub(f.position.grewAt) > stale*f.Target()
	f.position.stalled = f.position.stalled || standsStill
	if due := now.Sub(f.resolved) > f.Target(); !due || !f.failing && !standsStill {
		return f.load(ctx, f.media, f.patience())
	}
	f.resolved = now
	text, head, err := f.fetcher.whole(ctx, resource{base: f.config.URL, uri: f.config.URL.String()}, f.patience())
	if err != nil {
		return nil, err
	}
	return f.resolve(ctx, text, head.Request.URL, f.patience())
}

// poll asks for the playlist once.
func (f *Follower) poll(ctx context.Context) {
	defer f.lookAround(ctx)
	asked, before := time.Now(), f.position.list
	list, err := f.reload(ctx, asked)
	f.lastPoll = min(time.Since(asked), mostPatience/2)
	var added []wanted
	if err == nil {
		added, err = f.place(ctx, asked, list)
	}
	if err == nil && f.failing {
		f.blind = max(f.blind, asked.Sub(f.answered))
	}
	if len(added) > 0 && added[0].restarts && f.missedTheEnd(ctx, before, list, f.blind) {
		f.config.Lost(errUnseen)
		added[0].afterLoss = true
	}
	if err == nil {
		f.answered = asked
	}
	if f.position.list == list { // which has all that there is
		f.blind = 0
	}
	if f.failing = err != nil; f.failing {
		f.position.stalled = true
		f.config.Failed(err)
	}
	if len(added) == 0 {
		f.schedule.unchanged(asked, f.Target(), err == nil && f.position.list == list)
		return
	}
	newest := &added[len(added)-1]
	newest.unlisted = f.schedule.grown(asked, newest.duration, f.Target())
}

// place returns the segments of a playlist that are new.
func (f *Follower) place(ctx context.Context, now time.Time, list *playlist) (added []wanted, err error) {
	if f.position.isFormer(now, list) {
		return nil, nil
	}
	if f.position.beganAgain(list) {
		return f.position.restart(now, list), nil
	}
	f.position.doubtsEnd = f.endInDoubt(now, list)
	witness, was, doubted := f.position.witness(list)
	if !doubted && f.position.wentBack(list) {
		if f.lags(ctx, list) {
			return nil, nil
		}
		return f.position.followBehind(now, list), nil
	} else if !doubted {
		return f.position.follow(now, list), nil
	}
	f.fetcher.forgetKey()
	sum, err := f.checksumOf(ctx, witness)
	if err == nil && sum != was.sum && f.position.doubtsEnd { // a server that makes each answer afresh would have its film read for ever
		if again, err := f.checksumOf(ctx, witness); err != nil || again != sum {
			return nil, err
		}
	}
	switch {
	case errors.Is(err, tap.Status(http.StatusNotFound)), err == errPage: // it has just been deleted, and proves nothing
	case err != nil:
		return nil, err
	case sum != was.sum:
		return f.position.restart(now, list), nil
	default:
		f.position.confirm(witness, was)
	}
	return f.position.follow(now, list), nil
}

func (f *Follower) checksumOf(ctx context.Context, e entry) (sum checksum, err error) {
	a, err := f.fetcher.open(ctx, e.resource, f.patience())
	if err != nil {
		return sum, err
	}
	defer a.close()
	if err := (&Segment{answer: a}).sniff(f.config.Accepts); err != nil && err != ErrFormat && err != io.EOF {
		return sum, err
	}
	_, err = io.Copy(&sum, a)
	return sum, err
}

// pollUntil returns at a time, and asks for the playlist whenever that is due before.
func (f *Follower) pollUntil(ctx context.Context, end time.Time) error {
	for !f.schedule.due.After(end) {
		if err := sleepUntil(ctx, f.schedule.due); err != nil {
			return err
		}
		f.poll(ctx)
	}
	return sleepUntil(ctx, end)
}

func sleepUntil(ctx context.Context, end time.Time) error {
	select {
	case <-time.After(time.Until(end)):
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

// Next returns the next segment, once the last has been read to its end. It waits for one for as long as ctx lasts, even
// after the playlist has ended, since its packager may begin again. Only before the first does it fail for another reason.
func (f *Follower) Next(ctx context.Context) (*Segment, error) {
	for {
		end := time.Now()
		if len(f.position.wanted) == 0 {
			end = f.schedule.due
		}
		if err := f.pollUntil(ctx, end); err != nil {
			return nil, err
		}
		if len(f.position.wanted) == 0 {
			continue
		}
		if s, err := f.openFirst(ctx); err != ErrLost {
			return s, err
		}
	}
}

// openFirst returns ErrLost if the first segment that is wanted brings nothing.
func (f *Follower) openFirst(ctx context.Context) (*Segment, error) {
	w := f.position.wanted[0]
	f.afterLoss, f.afterGap = f.afterLoss || w.afterLoss, f.afterGap || w.gap || w.restarts || w.discontinuous
	if f.period != w.place.Period {
		f.period, f.afterGap = w.place.Period, f.afterGap || f.begun
	}
	if w.gap {
		f.position.done(checksum{}, false)
		return nil, ErrLost
	}
	if f.afterGap {
		f.forget()
	}
	s := &Segment{Date: w.date, FineDates: f.position.list.fineDates, Length: w.duration, Nominal: w.nominal, Rank: f.choice.rank, Discontinuous: f.afterGap, AfterLoss: f.afterLoss, follower: f, ctx: ctx, patience: f.patience()}
	if err := s.open(); err != nil {
		return nil, err
	}
	f.begun, f.afterLoss, f.afterGap = true, false, false
	return s, nil
}

// initOf returns a segment's initialization section, if it has one.
func (f *Follower) initOf(ctx context.Context, e entry, patience time.Duration) ([]byte, error) {
	if e.init.uri == "" {
		return nil, nil
	}
	if f.initData == nil || !e.init.same(f.init) {
		data, _, err := f.fetcher.whole(ctx, e.init, patience)
		if err != nil {
			return nil, err
		}
		f.init, f.initData = e.init, data
	}
	return f.initData, nil
}

// forget has the key and the initialization section asked for again, since a packager may put others under the same names.
func (f *Follower) forget() {
	f.fetcher.forgetKey()
	f.initData = nil
}

// fail takes why a segment has, or nil if it has come.
func (f *Follower) fail(why error) {
	if f.config.Failed(why); why != nil {
		f.forget()
	}
}

// Retrying returns why a listed segment has failed, until that has been read whole or told as lost. Any goroutine may call it.
func (f *Follower) Retrying() error {
	if why := f.retrying.Load(); why != nil {
		return *why
	}
	return nil
}

// owesAll reports whether a segment that is passed over is a loss. At the start of a live playlist it is only a later start.
func (f *Follower) owesAll() bool { return f.begun || f.position.list.ended }

// giveUp passes over the first segment that is wanted.
func (f *Follower) giveUp(why error) {
	if f.owesAll() { // or it is a loss only if no segment ever comes
		f.config.Lost(fmt.Errorf("one of its segments could not be had: %w", why))
		f.retrying.Store(nil)
	}
	f.position.done(checksum{}, false)
	f.afterLoss = true
}
