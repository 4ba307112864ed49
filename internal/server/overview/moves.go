package overview

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Each relay takes its samples at its own moment of the second. A viewer who moves between two of those is in both, or in neither.

// Moves is who has come to a relay, and who has left it, since the sample before.
type Moves struct {
	Came []uint64 `json:"came,omitempty"` // by their players' digests
	Left []Viewer `json:"left,omitempty"` // as they were then
	// Players has the digest of each viewer in the Report.
	Players map[session.ID]uint64 `json:"players,omitempty"`
	// Newcomers has the players that came in the last few samples and have video, with how many samples ago.
	Newcomers map[uint64]int `json:"newcomers,omitempty"`
	// Parting has the players that may be served elsewhere by now, listed or not: those with no video, or all in a drain.
	Parting []uint64 `json:"parting,omitempty"`
}

// digest is zero for a client that does not name its sessions, whose moves cannot be known.
func (p player) digest() uint64 {
	if p.viewing == "" {
		return 0
	}
	h := fnv.New64a()
	fmt.Fprintln(h, p.viewing, p.camera, p.name)
	return h.Sum64() | 1
}

func (vs Viewers) movesTo(at time.Time, next Viewers) (m Moves) {
	const longestStep = 2000 // milliseconds. After a longer one they may have left long ago
	for id, v := range next.bySession {
		if _, was := vs.bySession[id]; !was && v.player.digest() != 0 {
			m.Came = append(m.Came, v.player.digest())
		}
	}
	for id, v := range vs.bySession {
		if _, is := next.bySession[id]; !is && v.player.digest() != 0 && v.Layer != media.NoLayer && at.UnixMilli()-v.History[len(v.History)-1].At < longestStep {
			v.History = nil
			m.Left = append(m.Left, v)
		}
	}
	return m
}

// Moves returns the last ones. Of those who left, it has only those that match.
func (vs Viewers) Moves(f Filter, listed []Viewer, draining bool) Moves {
	const lingers = 10 // samples, which is longer than a relay keeps the seat of a viewer who has gone
	m := Moves{
		Came: vs.moves.Came, Left: slices.DeleteFunc(slices.Clone(vs.moves.Left), func(v Viewer) bool { return !f.matches(v) }),
		Players: map[session.ID]uint64{}, Newcomers: map[uint64]int{},
	}
	for _, v := range vs.bySession {
		isNew, mayPart := v.stay < lingers && v.Layer != media.NoLayer, draining || v.Layer == media.NoLayer
		if !isNew && !mayPart || v.player.viewing == "" || !f.matches(v) {
			continue
		}
		if isNew {
			m.Newcomers[v.player.digest()] = v.stay
		}
		if mayPart {
			m.Parting = append(m.Parting, v.player.digest())
		}
	}
	for _, v := range slices.Concat(listed, m.Left) {
		m.Players[v.Session] = v.player.digest()
	}
	return m
}

// dropMoved takes each player that another relay has begun to serve out of its old relay's counts and rows.
func dropMoved(reports []Report) {
	type arrival struct{ report, stay int }
	latest := map[uint64]arrival{}
	for i, r := range reports {
		for player, stay := range r.Newcomers {
			if other, known := latest[player]; !known || stay < other.stay || stay == other.stay && !r.Relay.Draining {
				latest[player] = arrival{i, stay}
			}
		}
	}
	for i := range reports {
		r, moved := &reports[i], map[uint64]bool{}
		for _, player := range r.Parting {
			if to, known := latest[player]; known && to.report != i {
				moved[player] = true
			}
		}
		r.Relay.Viewers, r.Total = max(r.Relay.Viewers-len(moved), 0), r.Total-len(moved)
		r.Worst = slices.DeleteFunc(slices.Clone(r.Worst), func(v Viewer) bool { return moved[r.Players[v.Session]] })
	}
}

// allowForMoves counts each player once. One who has left is kept until any relay that it went to must have sampled it.
func (c *Cluster) allowForMoves(reports []Report) {
	cameTo, players := map[uint64]session.Address{}, map[session.Address]map[session.ID]uint64{}
	playerOf := func(v Viewer) uint64 { return players[v.Relay][v.Session] }
	for _, r := range reports {
		players[r.Relay.Address] = r.Players
		for _, player := range r.Came {
			cameTo[player] = r.Relay.Address
		}
	}
	merit := func(v Viewer) int { // of two sessions, the one that has video, or else the new one
		if cameTo[playerOf(v)] == v.Relay {
			return 2*int(min(v.Layer, media.Base)) + 1
		}
		return 2 * int(min(v.Layer, media.Base))
	}
	slices.SortStableFunc(c.Worst, func(a, b Viewer) int { return cmp.Compare(merit(b), merit(a)) })
	for _, r := range reports {
		for _, v := range r.Left {
			if cameTo[playerOf(v)] == "" {
				c.Worst, c.Total = append(c.Worst, v), c.Total+1
			}
		}
	}
	listed, rows := map[uint64]bool{}, c.Worst[:0]
	for _, v := range c.Worst {
		if listed[playerOf(v)] {
			c.Total--
			continue
		}
		listed[playerOf(v)] = playerOf(v) != 0
		rows = append(rows, v)
	}
	c.Worst = rows
}
