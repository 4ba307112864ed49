package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/record"
)

//go:embed page.html
var page string

//go:embed page.css
var style string

// Style returns the style sheet of the lab's pages.
func Style() template.CSS { return template.CSS(style) }

var meanings = [check.Promises]string{
	check.Decodable:      "Every frame is exact, in order, and can be decoded.",
	check.Fresh:          "No frame is delivered, or sent, more than 400 ms after its capture.",
	check.Failover:       "A picture is back within 3 s of a fault, and on target within 10 s.",
	check.OneFeed:        "Once a new relay has begun, the old one is silent.",
	check.SafeRestart:    "A failover restarts on no higher layer than was proven.",
	check.RightLayer:     "On a steady link, the layer is right 99% of the time.",
	check.Steady:         "At most 4 changes of layer in 300 s of steady time.",
	check.BaseFlows:      "Whenever video could flow, it does.",
	check.NoLockstep:     "At most a tenth of a shared link's viewers change layer in any second.",
	check.NoPhantom:      "A relay that lags demotes nobody whose link is steady.",
	check.KeyframeBudget: "At most 2 keyframes a second for each camera and layer.",
}

// promiseRow is one line of the table of promises.
type promiseRow struct {
	check.Tally
	Key, Meaning, Groups string
}

// faultRow is one line of the list of faults. A stall's many freezes are one line.
type faultRow struct {
	check.Fault
	Times int
}

func (r *Report) writePage(w io.Writer) error {
	t, err := template.New("page").Funcs(template.FuncMap{
		"percent": percent, "elapsed": elapsed, "count": count, "size": size, "plural": plural, "together": together,
		"headline": r.headline, "scale": r.size, "ofVideo": r.ofVideo, "promises": r.promiseRows, "faults": r.faultRows,
		"allTime": allTime, "leftOut": LeftOut, "style": Style, "drawTimeline": r.drawTimeline, "drawShared": r.drawShared,
	}).Parse(page)
	if err != nil {
		return err
	}
	return t.Execute(w, r)
}

func (r *Report) promiseRows() (rows []promiseRow) {
	const examples = 12
	for p := range check.Promises {
		row := promiseRow{r.Promises[p.String()], p.String(), meanings[p], r.byGroup(p)}
		row.Examples = r.examples(p, examples)
		rows = append(rows, row)
	}
	return rows
}

func (r *Report) faultRows() (rows []faultRow) {
	stalling := map[int]int{} // a relay's row
	for _, f := range r.Faults {
		if i, ok := stalling[f.Relay]; ok && f.Do == record.Stall {
			rows[i].Times++
			continue
		}
		delete(stalling, f.Relay)
		if f.Do == record.Stall {
			stalling[f.Relay] = len(rows)
		}
		rows = append(rows, faultRow{f, 1})
	}
	return rows
}

func size(b units.Bytes) string {
	value, prefix := float64(b)/1000, 0
	for ; value >= 999.5 && prefix < 4; prefix++ {
		value /= 1000
	}
	return fmt.Sprintf("%.3g %cB", value, "kMGTP"[prefix])
}
