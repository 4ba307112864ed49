package report_test

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/report"
	"github.com/steadycast/steadycast/lab/scenario"
)

// run judges a run in which one viewer gets the base layer, and the other nothing.
func run(t *testing.T, dir string) *report.Report {
	s, err := scenario.Parse("office.yaml", []byte(`
name: <script>
duration: 40s
relays: 2
links: {office: {shared: true, capacity: 1Mbps}}
cameras: [{name: cam, count: 1, path: []}]
viewers:
  - {name: served, count: 1, path: [office], watch: {cameras: cam}, join: {at: 0s, over: 0s}}
  - {name: starved, count: 1, path: [office], watch: {cameras: cam}, join: {at: 0s, over: 0s}}
`), scenario.Options{})
	if err != nil {
		t.Fatal(err)
	}
	judge, err := report.Begin(s, report.Options{Dir: dir, Record: true})
	if err != nil {
		t.Fatal(err)
	}
	judge.Notes = []string{"The machine was busy."}
	judge.Watch(record.Watch{})
	judge.Fault(record.Fault{Relay: record.NoRelay, Do: record.ControlDown})
	for n := range uint32(40 * 30) {
		at := time.Duration(n) * time.Second / 30
		judge.Capture(record.Capture{At: at, Stamp: n, Keyframe: n == 0, Size: 1250})
		judge.Send(record.Send{At: at, Stamp: n, Size: 1350})
		judge.Deliver(record.Delivery{At: at + time.Millisecond, Stamp: n, Size: 1250})
		judge.Status(record.Status{At: at, Capacity: 500_000, Target: 400_000, Threshold: 12 * time.Millisecond})
	}
	r, err := judge.Finish()
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func read(t *testing.T, dir, name string) []byte {
	content, err := os.ReadFile(filepath.Join(dir, name))
	if err != nil {
		t.Fatal(err)
	}
	return content
}

func TestTheJSONHasEveryKeyForTheRunAndForEachGroup(t *testing.T) {
	dir := t.TempDir()
	run(t, dir)
	var figures any
	if err := json.Unmarshal(read(t, dir, "report.json"), &figures); err != nil {
		t.Fatal(err)
	}
	keys := strings.Fields(`viewers good_picture.mean good_picture.worst_1pct good_picture.excluded
		frozen.mean frozen.worst_1pct smoothness.mean smoothness.worst_1pct changes_per_minute mean_video_kbps failover_ms.count
		bytes.video bytes.padding bytes.repair bytes.late bytes.backbone bytes.uplink`)
	for _, spread := range strings.Fields("first_frame_ms to_target_ms failover_ms latency_ms") {
		keys = append(keys, spread+".p50", spread+".p99", spread+".max")
	}
	for _, p := range strings.Fields(`decodable fresh failover one_feed safe_restart right_layer
		steady base_flows no_lockstep no_phantom keyframe_budget`) {
		keys = append(keys, "promises."+p+".checked", "promises."+p+".violations", "promises."+p+".stricter", "promises."+p+".examples")
	}
	for _, key := range keys {
		for _, prefix := range []string{"", "groups.served.", "groups.starved."} {
			value := figures
			for step := range strings.SplitSeq(prefix+key, ".") {
				object, _ := value.(map[string]any)
				value = object[step]
			}
			if value == nil {
				t.Errorf("%s is missing or null", prefix+key)
			}
		}
	}
}

func TestPeopleAreToldWhatBroke(t *testing.T) {
	dir := t.TempDir()
	r := run(t, dir)
	if err := r.Err(); err == nil || err.Error() != "broken promises: right_layer, base_flows" {
		t.Errorf("Err() = %v", err)
	}
	var summary bytes.Buffer
	r.Summary(&summary)
	for where, text := range map[string]string{"summary": summary.String(), "page": string(read(t, dir, "report.html"))} {
		for _, want := range []string{"2 promises broke", "1 in starved", "starved-0: had no picture 40s after asking", "untested", "The machine was busy."} {
			if !strings.Contains(text, want) {
				t.Errorf("the %s does not say %q", where, want)
			}
		}
	}
}

func TestThePageAndThePictureStandAlone(t *testing.T) {
	dir := t.TempDir()
	run(t, dir)
	page := string(read(t, dir, "report.html"))
	if n := strings.Count(page, "<svg"); n != 3 {
		t.Errorf("the page has %d drawings, want the link and both viewers", n)
	}
	for _, banned := range []string{"<script", " src=", `href="http`, "NaN", "Inf"} {
		if strings.Contains(page, banned) {
			t.Errorf("the page has %q", banned)
		}
	}
	if err := xml.Unmarshal(read(t, dir, "shared-office.svg"), &struct{}{}); err != nil {
		t.Errorf("the picture is not well-formed: %v", err)
	}
}

func TestPartsAddUpToAWholeRunOnlyIfAllAreThere(t *testing.T) {
	start, alone := time.Unix(1e9, 0), run(t, t.TempDir())
	part := func(number int, start time.Time) string {
		file, err := run(t, t.TempDir()).WritePart(report.Part{Number: number, Of: 2, Start: start})
		if err != nil {
			t.Fatal(err)
		}
		return file
	}
	first, second := part(1, start), part(2, start)
	whole, err := report.Join([]string{second, first}, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	if whole.Viewers != 4 || whole.Groups["starved"].Viewers != 2 || whole.Latency.Count != 2*alone.Latency.Count ||
		whole.GoodPicture != alone.GoodPicture || whole.Smoothness != alone.Smoothness ||
		whole.Promises["base_flows"].Violations != 2*alone.Promises["base_flows"].Violations || whole.Held() {
		t.Errorf("two parts of %+v add up to %+v", alone.Figures, whole.Figures)
	}
	for want, files := range map[string][]string{
		"part 2 of 2 is missing": {first},
		"given twice":            {first, first},
		"different runs":         {first, part(2, start.Add(time.Hour))},
		"not a part's verdict":   {filepath.Join(filepath.Dir(first), "report.json")},
	} {
		if _, err := report.Join(files, ""); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
