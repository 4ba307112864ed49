package dash

import (
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

var (
	source = testkit.Must(url.Parse("http://camera.example/live/v.mpd"))
	epoch  = time.Date(2027, 1, 8, 10, 0, 0, 0, time.UTC)
)

const live = `type="dynamic" availabilityStartTime="2027-01-08T10:00:00"`

func manifest(attributes, ofSet, own string) string {
	return `<MPD ` + attributes + `><Period><AdaptationSet mimeType="audio/mp4"><Representation/></AdaptationSet><AdaptationSet mimeType="video/mp4">` + ofSet +
		`<Representation id="hd" bandwidth="9">` + own + `</Representation></AdaptationSet></Period></MPD>`
}

// outline returns each segment's path, range and start, eleven seconds after the epoch.
func outline(text string) (string, error) {
	m, err := Parse([]byte(text), source)
	if err != nil {
		return "", err
	}
	var all []string
	for _, period := range m.Periods {
		segments, err := period[0].Segments(epoch.Add(11 * time.Second))
		if err != nil {
			return "", err
		}
		for _, s := range segments {
			name := strings.TrimPrefix(testkit.Must(s.Base.Parse(s.URI)).Path, "/live/")
			if s.Length > 0 {
				name += fmt.Sprint(s.Range)
			}
			all = append(all, fmt.Sprint(name, "@", s.start.Seconds()))
		}
	}
	return strings.Join(all, " "), nil
}

func TestAManifestOffersTheSegmentsThatItsAddressingMeans(t *testing.T) {
	const five, byTime = `mediaPresentationDuration="P0Y0M0DT0H0M5.0S"`, `<SegmentTemplate media="$Time$" timescale="10" presentationTimeOffset="100"><SegmentTimeline>%s</SegmentTimeline></SegmentTemplate>`
	for _, tc := range []struct{ rule, attributes, ofSet, own, want string }{
		{"a last segment may be short", five, "", `<SegmentTemplate media="$Number$" duration="2"/>`, "1@0 2@2 3@4"},
		{"each identifier is filled in", five, "", `<SegmentTemplate media="$RepresentationID$$$$Bandwidth$-$Number%03d$" duration="5" startNumber="0"/>`, "hd$9-000@0"},
		{"a template is inherited by attribute", five, `<SegmentTemplate media="$Number$" duration="2"/>`, `<SegmentTemplate startNumber="7" endNumber="8"/>`, "7@0 8@2"},
		{"base URLs nest", five, `<BaseURL>/a/</BaseURL>`, `<BaseURL> b/film.mp4 </BaseURL><SegmentBase indexRange="0-9"/>`, "/a/b/film.mp4@0"},
		{"a list has ranges", five, "", `<BaseURL>f</BaseURL><SegmentList duration="2"><SegmentURL mediaRange="5-9"/><SegmentURL media="g"/></SegmentList>`, "f{5 5}@0 g@2"},
		{"a timeline may skip", live, "", fmt.Sprintf(byTime, `<S t="100" d="20" r="1"/><S d="5"/><S t="200" d="10"/>`), "100@0 120@2 140@4 200@10"},
		{"a run may go on to the next", five, "", fmt.Sprintf(byTime, `<S t="100" d="10" r="-1"/><S t="120" d="20" r="-1"/>`), "100@0 110@1 120@2 140@4"},
		{"or until now", live, "", fmt.Sprintf(byTime, `<S t="140" d="30" r="-1"/>`), "140@4 170@7"},
		{"the clock offers whole segments that are still kept", live + ` timeShiftBufferDepth="PT2S"`, "", `<SegmentTemplate media="$Number$" duration="2"/>`, "4@6 5@8"},
		{"a live list may have nothing yet", live, "", `<SegmentList duration="2"/>`, ""},
		{"a live stream may be one file", live, "", `<BaseURL>f</BaseURL>`, "f@0"},
		{"fast forward is no rendition", five, `<EssentialProperty schemeIdUri="http://dashif.org/guidelines/trickmode"/>`, `<BaseURL>f</BaseURL>`, ""},
	} {
		if got, err := outline(manifest(tc.attributes, tc.ofSet, tc.own)); got != tc.want || err != nil {
			t.Errorf("%s: it offers %q, %v", tc.rule, got, err)
		}
	}
}

func TestABadManifestIsRefusedWithItsReason(t *testing.T) {
	for want, text := range map[string]string{
		"breaks off, at line 2": "<MPD>\n<Period>",
		"is malformed":          manifest(`mediaPresentationDuration="5"`, "", ""),
		"does not say how many": manifest("", "", `<SegmentTemplate media="$Number$" duration="2"/>`),
		"over 131072 segments":  manifest(`mediaPresentationDuration="P9Y"`, "", `<SegmentTemplate media="$Number$" duration="2"/>`),
		"is no URL":             manifest("", "", `<BaseURL>http://a:secret</BaseURL>`),
	} {
		if _, err := outline(text); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s: the error is %v", want, err)
		}
	}
}

func TestAProducersReferenceTimeDatesTheSegments(t *testing.T) {
	text := manifest(live, `<ProducerReferenceTime wallClockTime="2027-01-08T09:59:59.5Z" presentationTime="10"/>`, `<SegmentTemplate media="$Number$" timescale="10" duration="20"/>`)
	segments := testkit.Must(testkit.Must(Parse([]byte(text), source)).Periods[0][0].Segments(epoch.Add(time.Minute)))
	if got := segments[1].Date.Sub(epoch); got != 500*time.Millisecond {
		t.Errorf("the second is dated %v after the epoch", got)
	}
}

func FuzzManifest(f *testing.F) {
	f.Add(manifest(live, `<SegmentTemplate media="$Number%05d$" duration="2" timescale="3"/>`, ""))
	f.Add(manifest(live, "", `<SegmentList><SegmentTimeline><S t="1" d="2" r="-1"/></SegmentTimeline><SegmentURL mediaRange="1-2"/></SegmentList>`))
	f.Fuzz(func(t *testing.T, text string) {
		m, err := Parse([]byte(text), source)
		if err != nil || len(m.Periods) == 0 {
			return
		}
		if segments, _ := m.Periods[0][0].Segments(epoch.Add(time.Minute)); len(segments) > MostSegments {
			t.Errorf("it offers %d segments", len(segments))
		}
	})
}
