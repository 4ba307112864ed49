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
func (vs Viewers) Moves(f Filter, listed []Viewer) Moves {
	m := Moves{vs.moves.Came, slices.DeleteFunc(slices.Clone(vs.moves.Left), func(v Viewer) bool { return !f.matches(v) }), map[session.ID]uint64{}}
	for _, v := range slices.Concat(listed, m.Left) {
		m.Players[v.Session] = v.player.digest()
	}
	return m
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
