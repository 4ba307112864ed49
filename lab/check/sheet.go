package check

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// Sheet is what the Figures of a set of viewers are worked out from. Shares and
// percentiles do not add up, but sheets do, so a run can be judged in parts.
type Sheet struct {
	Rows     []Row
	Tallies  tallies
	Laggards []Laggard
	Ages     histogram
	Bytes    Bytes
	Payload  units.Bytes
	Changes  int
	AllTime  allTimeSums
	LeftOut  [Causes]time.Duration

	Bystanders Bystanders

	FirstFrames, ToTargets, Failovers []time.Duration
}

// Row is one viewer's time. Good, Frozen and Smooth are parts of Counted.
type Row struct{ Watched, Counted, Good, Frozen, Smooth time.Duration }

func sheetOf(scores []score, cameras []*camera) *Sheet {
	sheet := new(Sheet)
	for i, s := range scores {
		v := s.viewer
		sheet.Add(&Sheet{
			Rows: []Row{{s.watched, s.counted, s.good, s.frozen, s.smooth}}, Tallies: v.tallies, Laggards: laggardsOf(scores[i : i+1]),
			Ages: v.ages, Bytes: v.wire.bytes, Payload: v.payload, Changes: len(v.changes), AllTime: v.allTime(), LeftOut: v.leftOut(),
			FirstFrames: s.firstFrames, ToTargets: s.toTargets, Failovers: s.failovers, Bystanders: s.bystanders,
		})
	}
	for _, c := range cameras {
		sheet.Add(&Sheet{Tallies: c.tallies, Bytes: c.bytes})
	}
	return sheet
}

// Add takes in the sheet of other viewers and cameras.
func (s *Sheet) Add(other *Sheet) {
	s.Rows = append(s.Rows, other.Rows...)
	for p := range s.Tallies {
		s.Tallies[p].add(other.Tallies[p])
	}
	s.Laggards = worstFew(append(s.Laggards, other.Laggards...))
	s.Ages.merge(&other.Ages)
	s.Bytes.add(other.Bytes)
	s.AllTime.add(other.AllTime)
	s.Bystanders.add(other.Bystanders)
	for cause, length := range other.LeftOut {
		s.LeftOut[cause] += length
	}
	s.Payload, s.Changes = s.Payload+other.Payload, s.Changes+other.Changes
	s.FirstFrames = append(s.FirstFrames, other.FirstFrames...)
	s.ToTargets = append(s.ToTargets, other.ToTargets...)
	s.Failovers = append(s.Failovers, other.Failovers...)
}

// Figures sums the sheet up.
func (s *Sheet) Figures() Figures {
	f := Figures{Viewers: len(s.Rows), Promises: map[string]Tally{}, Bytes: s.Bytes, Bystanders: s.Bystanders, Laggards: append([]Laggard{}, s.Laggards...), Sheet: s}
	for p, t := range s.Tallies {
		t.Examples = append([]Violation{}, t.Examples...) // [] in JSON, and not null
		f.Promises[Promise(p).String()] = t
	}
	var watched, counted time.Duration
	for _, row := range s.Rows {
		if watched, counted = watched+row.Watched, counted+row.Counted; row.Counted >= ranked {
			f.GoodPicture.Ranked++
		}
	}
	f.GoodPicture.Share = shareOf(s.Rows, func(r Row) time.Duration { return r.Good }, false)
	f.GoodPicture.Excluded = ratio(float64(watched-counted), float64(watched))
	f.AllTime, f.LeftOut = s.AllTime.figures(), map[string]float64{}
	for cause := range Causes {
		f.LeftOut[cause.String()] = ratio(float64(s.LeftOut[cause]), float64(watched))
	}
	f.Frozen = shareOf(s.Rows, func(r Row) time.Duration { return r.Frozen }, true)
	f.Smoothness = shareOf(s.Rows, func(r Row) time.Duration { return r.Smooth }, false)
	f.ChangesPerMinute = ratio(float64(s.Changes), watched.Minutes())
	f.MeanVideoKbps = float64(s.Payload.Over(watched)) / float64(units.Kbps)
	f.FirstFrame, f.ToTarget, f.Failover, f.Latency = spreadOf(s.FirstFrames), spreadOf(s.ToTargets), spreadOf(s.Failovers), s.Ages.spread()
	return f
}

func shareOf(rows []Row, part func(Row) time.Duration, highIsBad bool) Share {
	var all, long []float64
	for _, row := range rows {
		if share := ratio(float64(part(row)), float64(row.Counted)); row.Counted >= ranked {
			all, long = append(all, share), append(long, share)
		} else if row.Counted > 0 {
			all = append(all, share)
		}
	}
	if len(long) == 0 {
		long = slices.Clone(all)
	}
	if slices.Sort(long); highIsBad {
		slices.Reverse(long)
	}
	return Share{Mean: mean(all), Worst: mean(long[:min(len(long), max(fewestWorst, len(long)/100))])}
}
