package survey

import (
	"maps"
	"slices"

	"github.com/steadycast/steadycast/lab/check"
)

// Outcome is how one contender fared in one case. It uses only what report.json
// holds, so that this process and another build are measured alike.
type Outcome struct {
	// Failure says why the case could not be run. There are then no figures.
	Failure string `json:"failure,omitempty"`

	// Broken lists the promises that broke as first read, and Stricter those that
	// broke only under the stricter reading. Example is the first breach of the first.
	Broken   []string `json:"broken,omitempty"`
	Stricter []string `json:"stricter,omitempty"`
	Example  string   `json:"example,omitempty"`
	// FirstReading marks a build that knew neither the stricter reading nor smoothness.
	FirstReading bool `json:"first_reading,omitempty"`
	// Groups counts the groups of viewers with 60 s counted, and GroupsBroken those of them in which a promise broke.
	Groups       int `json:"groups"`
	GroupsBroken int `json:"groups_broken"`

	// Excluded is the share of watching that was not counted. The next three are shares of the rest.
	Excluded   float64 `json:"excluded"`
	Good       float64 `json:"good"`
	Frozen     float64 `json:"frozen"`
	Smoothness float64 `json:"smoothness"`
	Changes    float64 `json:"changes_per_minute"`
	Kbps       float64 `json:"kbps"`
	// Video and Padding are bytes for each viewer, so that a crowd weighs no more than another case.
	Video   float64  `json:"video_bytes"`
	Padding float64  `json:"padding_bytes"`
	Viewers []Cohort `json:"viewers,omitempty"`

	// An older build's report has no AllTime or LeftOut, and so the survey has no figure for them.
	AllTime check.AllTime      `json:"all_time,omitzero"`
	LeftOut map[string]float64 `json:"left_out,omitempty"`
	// UplinkKbps is for each camera, and BetweenRegions is bytes for each viewer.
	UplinkKbps     float64 `json:"uplink_kbps,omitempty"`
	BetweenRegions float64 `json:"between_regions_bytes,omitempty"`
}

// Cohort is so many viewers, and their mean share of good picture.
type Cohort struct {
	Count int     `json:"count"`
	Good  float64 `json:"good"`
}

func outcomeOf(r *check.Result) Outcome {
	viewers := float64(max(r.Viewers, 1))
	o := Outcome{
		Excluded: r.GoodPicture.Excluded, Good: r.GoodPicture.Mean, Frozen: r.Frozen.Mean, Smoothness: r.Smoothness.Mean,
		Changes: r.ChangesPerMinute, Kbps: r.MeanVideoKbps,
		Video: float64(r.Bytes.Video) / viewers, Padding: float64(r.Bytes.Padding) / viewers,
		AllTime: r.AllTime, LeftOut: r.LeftOut, BetweenRegions: float64(r.Bytes.BetweenRegions) / viewers,
	}
	if r.Bytes.Uplink > 0 {
		o.UplinkKbps = float64(r.Bytes.Uplink) * 8 / 1000 / r.Seconds / float64(r.Cameras)
	}
	for _, promise := range r.Broken() {
		tally := r.Promises[promise.String()]
		if len(tally.Examples) > 0 && (o.Example == "" || tally.Violations > 0 && o.Broken == nil) {
			o.Example = tally.Examples[0].String()
		}
		if tally.Violations > 0 {
			o.Broken = append(o.Broken, promise.String())
		} else {
			o.Stricter = append(o.Stricter, promise.String())
		}
	}
	for _, name := range slices.Sorted(maps.Keys(r.Groups)) {
		group := r.Groups[name]
		o.Viewers = append(o.Viewers, cohortsOf(&group)...)
		if group.GoodPicture.Ranked == 0 {
			continue
		}
		o.Groups++
		if slices.ContainsFunc(group.Broken(), func(p check.Promise) bool { return group.Promises[p.String()].Violations > 0 }) {
			o.GroupsBroken++
		}
	}
	return o
}

// cohortsOf returns what a report tells of a group's viewers: its five worst one
// by one, and the rest at their mean. That is exact for a small group, and
// close for a crowd, whose viewers fare alike when they fare badly.
func cohortsOf(group *check.Figures) (cohorts []Cohort) {
	if group.GoodPicture.Excluded >= 1 {
		return nil
	}
	rest, good := group.Viewers, group.GoodPicture.Mean*float64(group.Viewers)
	for _, worst := range group.Laggards {
		cohorts, rest, good = append(cohorts, Cohort{1, worst.Good}), rest-1, good-worst.Good
	}
	if rest > 0 {
		cohorts = append(cohorts, Cohort{rest, min(good/float64(rest), 1)})
	}
	return cohorts
}
