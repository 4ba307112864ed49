package hls

import (
	"cmp"
	"context"
	"errors"
	"net/url"
	"time"
)

// The follower reads the best rendition that brings video. One that has brought no segment for a while gives way to
// the best whose playlist goes on growing. If none grows, it is the packager or the link that has failed, and nothing changes.

const (
	// A rendition is starved after so many target durations with no segment read, and a better one is looked at once in betterEvery.
	starvedAfter, betterEvery = 2, 10
	// leastGrowth is how many looks must find more segments. After a stall of them all, any rendition may be the first to have more.
	leastGrowth = 2
	// mostLag is how many segments a rendition may be behind another. If its numbers and timestamps differ, only more than that show that it outlasts one that has ended.
	mostLag = 10
)

// choice is a follower's among the variants of a master playlist, which it names by rank. It does no I/O.
type choice struct {
	all      []resource // the best first
	rank     int
	noVideo  map[int]bool
	seen     map[int]growth
	compared map[int]int64 // each one's last segment whose timestamps have been
	servedAt time.Time     // when the chosen one last brought a segment
	lookedAt time.Time
}

// growth is what looks at another rendition's playlist have found.
type growth struct {
	from  *playlist
	last  int64
	times int
}

// offer takes a master playlist.
func (c *choice) offer(master *playlist, at *url.URL) {
	c.all = nil
	for rank, place := range master.ranked() {
		c.all = append(c.all, resource{base: at, uri: master.variants[place].uri, rank: rank})
	}
	c.rank = min(c.rank, len(c.all)-1)
}

func (c *choice) choose(now time.Time, rank int) {
	c.rank, c.servedAt, c.lookedAt = rank, now, now
	c.seen, c.compared = map[int]growth{}, map[int]int64{}
}

// served says that a segment has been read, so the lesser renditions are of no more interest.
func (c *choice) served(now time.Time) {
	c.servedAt = now
	for rank := c.rank; rank < len(c.all); rank++ {
		delete(c.seen, rank)
	}
}

// due returns the ranks whose playlists are to be looked at now.
func (c *choice) due(now time.Time, target time.Duration) (ranks []int, starved bool) {
	starved = now.Sub(c.servedAt) > starvedAfter*target
	every, end := betterEvery*target, c.rank
	if starved {
		every, end = target/2, len(c.all)
	}
	if now.Sub(c.lookedAt) < every {
		return nil, starved
	}
	c.lookedAt = now
	for rank := range end {
		if rank != c.rank && !c.noVideo[rank] {
			ranks = append(ranks, rank)
		}
	}
	return ranks, starved
}

// grown takes a rendition's playlist. If that has grown, it returns the one from which it has.
func (c *choice) grown(rank int, list *playlist) (before *playlist) {
	g := c.seen[rank]
	if g.from == nil || list.last() < g.last {
		g = growth{from: list}
	} else if list.last() > g.last {
		g.times++
	}
	g.last = list.last()
	c.seen[rank] = g
	if lastOfIt := list.ended && g.times > 0; g.times < leastGrowth && !lastOfIt {
		return nil
	}
	return g.from
}

// chooseFirst returns the playlist of the best rendition that has one, or else why the best has none.
func (f *Follower) chooseFirst(ctx context.Context, patience time.Duration) (*playlist, error) {
	var failure error
	for rank, media := range f.choice.all {
		if f.choice.noVideo[rank] {
			continue
		}
		list, err := f.load(ctx, media, patience)
		if err == nil {
			f.choose(time.Now(), rank)
			return list, nil
		}
		failure = cmp.Or(failure, err)
	}
	return nil, cmp.Or(failure, errors.New("none of its renditions has video"))
}

func (f *Follower) choose(now time.Time, rank int) {
	if rank != f.choice.rank && f.config.Chosen != nil {
		f.config.Chosen(rank)
	}
	f.choice.choose(now, rank)
	f.media = f.choice.all[rank]
}

// PassOver says that the first segment has no video. It reports whether the follower has begun again with another rendition.
func (f *Follower) PassOver(ctx context.Context) bool {
	f.choice.noVideo[f.choice.rank] = true
	list, err := f.chooseFirst(ctx, f.patience())
	if err == nil {
		f.begin(list)
	}
	return err == nil
}

// lookAround changes to another rendition, if it is time to look at any and one should be read instead.
func (f *Follower) lookAround(ctx context.Context) {
	if f.position.list.ended && len(f.position.wanted) == 0 { // there is nothing to wait for
		f.choice.servedAt = time.Time{}
	}
	ranks, starved := f.choice.due(time.Now(), f.Target())
	patience := f.Target()
	if starved {
		patience = f.patience()
	}
	for _, rank := range ranks {
		list, err := f.load(ctx, f.choice.all[rank], patience)
		if err != nil {
			continue
		}
		before, leadsInto := f.choice.grown(rank, list), f.position.leadsInto(list)
		if exhausted := f.Ended() && f.Exhausted(); exhausted && before != nil && !leadsInto {
			if from, found := f.sequel(ctx, rank, list); found {
				f.changeTo(rank, from, list, list)
				return
			}
		}
		hasNoMore := list.ended && (!leadsInto || list.last() < f.position.next())
		mayOnlyLag := f.position.list.ended && !leadsInto && before != nil && !f.position.leadsInto(before) && list.last()-before.last() <= mostLag
		if !starved && !leadsInto || before == nil || hasNoMore || mayOnlyLag || !f.hasNewest(ctx, list, patience) {
			continue
		}
		f.changeTo(rank, f.position.next(), before, list)
		return
	}
}

// changeTo reads another rendition from one of its numbers on.
func (f *Follower) changeTo(rank int, from int64, before, list *playlist) {
	now := time.Now()
	f.choose(now, rank)
	f.position.changeTo(now, from, before, list, f.begun)
	f.schedule.seek(now, list.target)
	f.failing, f.afterGap = false, true
}

// hasNewest reports whether a playlist's server has its newest segment.
func (f *Follower) hasNewest(ctx context.Context, list *playlist, patience time.Duration) bool {
	a, err := f.fetcher.open(ctx, list.segments[len(list.segments)-1].resource, patience)
	if err != nil {
		return false
	}
	defer a.close()
	return (&Segment{answer: a}).sniff(f.config.Accepts) == nil
}
