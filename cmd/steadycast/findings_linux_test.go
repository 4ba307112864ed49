package main

import (
	"archive/zip"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"image"
	"image/jpeg"
	"io/fs"
	"maps"
	"math/rand/v2"
	"mime/multipart"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server/findings"
	"github.com/steadycast/steadycast/internal/server/share"
)

// recordedFrom is where the store's recording of drone-1 begins. Findings are of its 14 s, and links of the first 5.
var recordedFrom = time.Date(2027, 1, 8, 23, 59, 45, 0, time.UTC)

// marking is a finding as its author knows it.
type marking struct {
	note, author, camera string
	at                   time.Time
	picture              []byte
	form, formType       string

	id        string
	confirmed time.Time // for the first time
	sends     int
}

// enquiry is a request for findings, and what came of it.
type enquiry struct {
	exchange
	link     *share.Link // nil for staff, who may see all
	camera   string
	from, to time.Time
	what     string   // "", "/report", or the path of a picture
	of       *marking // with a picture
}

// notebook is a ledger that has findings too. A withdrawal is among its endings, by the finding's note.
type notebook struct {
	ledger
	markings  []*marking
	enquiries []enquiry
}

func (n *notebook) newMarking(random *rand.Rand) *marking {
	m := &marking{author: fmt.Sprint("author-", random.IntN(4)), camera: []string{"drone-1", "drone-2"}[random.IntN(5)/4], at: recordedFrom.Add(time.Duration(random.IntN(140)) * 100 * time.Millisecond)}
	n.locked(func() { m.note, n.markings = fmt.Sprint("finding-", len(n.markings)), append(n.markings, m) })
	frame := image.NewGray(image.Rect(0, 0, 160, 90))
	for i := range frame.Pix {
		frame.Pix[i] = byte(random.Uint32())
	}
	var picture, body bytes.Buffer
	jpeg.Encode(&picture, frame, nil)
	form := multipart.NewWriter(&body)
	form.WriteField("finding", fmt.Sprintf(`{"note": %q, "ring": {"x": 0.5, "y": 0.5}, "time": "%s"}`, m.note, archive.Time{Time: m.at}))
	form.WriteField("picture", picture.String())
	form.Close()
	m.picture, m.form, m.formType = picture.Bytes(), body.String(), form.FormDataContentType()
	return m
}

// pickConfirmed favours the newest.
func (n *notebook) pickConfirmed(random *rand.Rand) (m *marking) {
	n.locked(func() {
		if sure := slices.DeleteFunc(slices.Clone(n.markings), func(m *marking) bool { return m.id == "" }); len(sure) > 0 {
			m = sure[len(sure)-1-random.IntN(1+random.IntN(len(sure)))]
		}
	})
	return m
}

// send gives up after some time, as a page that hears nothing does, and so may leave a write on its way.
func (s *sharingSite) send(ctx context.Context, n *notebook, m *marking, relay string) (confirmed bool) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	e := exchangeWith(ctx, "POST", relay+"/api/findings/"+m.camera, s.SignIn(m.author, "hosts"), m.form, "Content-Type", m.formType)
	var kept findings.Kept
	json.Unmarshal(e.body, &kept)
	n.locked(func() {
		if m.sends++; e.status != http.StatusCreated {
			return
		}
		if m.id == "" {
			m.id, m.confirmed = kept.ID, e.ended
		} else if m.id != kept.ID {
			s.Errorf("%s is kept as %s, and as %s", m.note, m.id, kept.ID)
		}
	})
	return e.status == http.StatusCreated
}

// author keeps a finding, by other relays if need be. Or it sends one again as if the answer had been lost, or withdraws one.
func (s *sharingSite) author(ctx context.Context, n *notebook, random *rand.Rand, relay string) {
	switch old, roll := n.pickConfirmed(random), random.IntN(10); {
	case old == nil || roll < 7:
		for m := n.newMarking(random); ctx.Err() == nil && !s.send(ctx, n, m, relay); time.Sleep(100 * time.Millisecond) {
			relay = s.urls[random.IntN(len(s.urls))]
		}
	case roll < 9:
		s.send(ctx, n, old, relay)
	default:
		n.revoke(old.note, func() bool {
			return exchangeWith(ctx, "DELETE", relay+"/api/findings/"+old.camera+"/"+old.id, s.SignIn(old.author, "hosts"), "").status == http.StatusOK
		})
	}
}

// shareFindings makes a link, which as a rule has findings, or revokes one. The first two are never revoked.
func (s *sharingSite) shareFindings(ctx context.Context, n *notebook, random *rand.Rand, relay string) {
	var count int
	n.locked(func() { count = len(n.links) })
	if count > 2 && random.IntN(2) == 0 {
		var link share.Link
		n.locked(func() { link = n.links[2+random.IntN(count-2)] })
		s.revokeLink(ctx, &n.ledger, link, relay)
		return
	}
	terms := share.Terms{Camera: "drone-1", Label: "Bo", From: recordedFrom, To: recordedFrom.Add(5 * time.Second), Recordings: true, Findings: count%4 != 1, Expires: time.Now().Add(time.Hour)}
	var made share.Link
	if e := exchangeWith(ctx, "POST", relay+"/api/links", s.SignIn("maker", "hosts"), string(testkit.Must(json.Marshal(terms)))); e.status == http.StatusCreated {
		json.Unmarshal(e.body, &made)
		n.locked(func() { n.links = append(n.links, made) })
	}
}

// look asks for the list or the report of the time around some finding, or for its picture, whether or not it may.
func (s *sharingSite) look(ctx context.Context, n *notebook, random *rand.Rand, relay string, asGuest bool) {
	m, bearer := n.pickConfirmed(random), s.SignIn(fmt.Sprint("staff-", random.IntN(9)), "hosts")
	link, some := n.pick(random)
	if m == nil || !some {
		return
	}
	reach := []time.Duration{2 * time.Second, 2 * time.Second, 100 * time.Millisecond, 0}[random.IntN(4)]
	asked := enquiry{camera: m.camera, from: m.at.Add(-reach), to: m.at.Add(reach)}
	if reach == 0 {
		asked.what, asked.of = "/"+m.id+"/picture", m
	} else if reach < time.Second {
		asked.what = "/report"
	}
	if asGuest {
		asked.link, bearer = &link, link.Token
	}
	asked.exchange = exchangeWith(ctx, "GET", asked.url(relay), bearer, "")
	n.locked(func() { n.enquiries = append(n.enquiries, asked) })
}

func (s enquiry) url(relay string) string {
	return fmt.Sprintf("%s/api/findings/%s%s?from=%s&to=%s", relay, s.camera, s.what, archive.Time{Time: s.from}, archive.Time{Time: s.to})
}

func (s enquiry) span() token.Span {
	if s.link == nil {
		return token.Span{}
	}
	return token.Span{From: s.link.From, To: s.link.To}
}

// shown returns the notes in an answer, once it has checked the files that came with them.
func (n *notebook) shown(t *testing.T, s enquiry) (notes []string) {
	var listed []findings.Entry
	switch {
	case s.status == http.StatusNotFound:
	case s.of != nil && !bytes.Equal(s.body, s.of.picture):
		t.Errorf("%s has another picture", s.of.note)
	case s.of != nil:
		return []string{s.of.note}
	case s.what == "":
		json.Unmarshal(s.body, &struct{ Findings *[]findings.Entry }{&listed})
	default:
		listed = n.unpack(t, s)
	}
	for _, e := range listed {
		notes = append(notes, e.Note)
		if m := n.markingOf(e.Note); e.Author != m.author || !e.Time.Equal(m.at) || e.Picture.SHA256 != fmt.Sprintf("%x", sha256.Sum256(m.picture)) {
			t.Errorf("%s has become %+v", m.note, e)
		}
	}
	return notes
}

func (n *notebook) markingOf(note string) *marking {
	return n.markings[testkit.Must(strconv.Atoi(strings.TrimPrefix(note, "finding-")))]
}

func (n *notebook) unpack(t *testing.T, s enquiry) []findings.Entry {
	files := testkit.Must(zip.NewReader(bytes.NewReader(s.body), int64(len(s.body))))
	read := func(name string) []byte { return testkit.Must(fs.ReadFile(files, name)) }
	for _, f := range files.File[:len(files.File)-1] {
		if !bytes.Contains(read("SHA256SUMS"), fmt.Appendf(nil, "%x  %s\n", sha256.Sum256(read(f.Name)), f.Name)) {
			t.Errorf("a report lacks the checksum of %s", f.Name)
		}
	}
	var report findings.Report
	json.Unmarshal(read("findings.json"), &report)
	for _, e := range report.Findings {
		if e.File == "" || !bytes.Equal(read(e.File), n.markingOf(e.Note).picture) || e.Camera == "drone-1" && len(e.Clips) == 0 {
			t.Errorf("a report lacks the picture or the clip of %+v", e)
		}
		for _, clip := range e.Clips {
			if !s.span().Has(clip.Start.Time) || !s.span().Has(clip.End.Add(-time.Millisecond)) {
				t.Errorf("whoever opens recordings %s was sent %+v", s.span(), clip)
			}
		}
	}
	return report.Findings
}

// judgeEnquiry holds one to the promises, and returns what kind it was.
func (n *notebook) judgeEnquiry(t *testing.T, s enquiry) (kind string) {
	answered, allowed := s.status == http.StatusOK || s.status == http.StatusNotFound, true
	if s.link != nil {
		end := n.endingOf(*s.link)
		late := !end.confirmed.IsZero() && s.began.Sub(end.confirmed) > revokedWithin
		allowed = s.link.Findings && s.camera == s.link.Camera && (end.asked.IsZero() || s.ended.Before(end.asked))
		if answered && (late || !s.link.Findings || s.camera != s.link.Camera) {
			t.Errorf("%+v, with the revocation %+v, was let in to %s at %v", *s.link, end, s.url(""), s.began)
		}
		if late {
			return "tries after a revocation"
		}
	}
	if allowed && (s.status == http.StatusUnauthorized || s.status == http.StatusForbidden) || s.status == http.StatusBadGateway {
		t.Errorf("%s gets %d %s", s.url(""), s.status, s.body)
	}
	if !answered {
		return fmt.Sprint("status ", s.status)
	}
	counts := map[string]int{}
	for _, note := range n.shown(t, s) {
		counts[note]++
	}
	for _, m := range n.markings {
		withdrawal := n.endings[m.note]
		asked := m.camera == s.camera && !m.at.Before(s.from) && !m.at.After(s.to) && (s.of == nil || s.of == m)
		may := asked && s.span().Has(m.at) && (withdrawal.confirmed.IsZero() || s.began.Before(withdrawal.confirmed))
		must := may && m.id != "" && m.confirmed.Before(s.began) && (withdrawal.asked.IsZero() || s.ended.Before(withdrawal.asked))
		if got := counts[m.note]; got > 1 || got == 1 && !may || got == 0 && must {
			t.Errorf("%s at %v has %s %d times; it was confirmed at %v, and its withdrawal is %+v", s.url(""), s.began, m.note, got, m.confirmed, withdrawal)
		}
	}
	return fmt.Sprint("status ", s.status, " from ", cmp.Or(s.what[strings.LastIndex(s.what, "/")+1:], "list"), map[bool]string{true: " to a guest"}[s.link != nil])
}

// recordingsIn returns the checksum of each file that is outside the folder that relays may write to.
func recordingsIn(dir string) map[string][32]byte {
	sums := map[string][32]byte{}
	fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, _ error) error {
		if name == archive.SharedFolder {
			return fs.SkipDir
		}
		if !entry.IsDir() {
			sums[name] = sha256.Sum256(testkit.Must(fs.ReadFile(os.DirFS(dir), name)))
		}
		return nil
	})
	return sums
}

// STEADYCAST_SEED gives it another seed.
func TestNoConfirmedFindingIsLostOrDoubledAndNobodySeesMoreWhileRelaysAndTheStoreFail(t *testing.T) {
	if ranCommand() {
		return
	}
	seed := testkit.Must(strconv.ParseUint(cmp.Or(os.Getenv("STEADYCAST_SEED"), "1"), 10, 64))
	s, n := startSharingSite(t), &notebook{ledger: ledger{endings: map[string]ending{}}}
	recordings := recordingsIn(s.store.Dir)

	var working sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer working.Wait()
	defer stop()
	streams := uint64(0)
	work := func(rest time.Duration, step func(*rand.Rand)) {
		streams++
		random := rand.New(rand.NewPCG(seed, streams))
		working.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(rest) {
				step(random)
			}
		})
	}
	for _, relay := range s.urls {
		work(300*time.Millisecond, func(random *rand.Rand) { s.author(ctx, n, random, relay) })
		work(700*time.Millisecond, func(random *rand.Rand) { s.shareFindings(ctx, n, random, relay) })
		work(300*time.Millisecond, func(random *rand.Rand) { s.look(ctx, n, random, relay, false) })
		for range 2 {
			work(100*time.Millisecond, func(random *rand.Rand) { s.look(ctx, n, random, relay, true) })
		}
	}
	testkit.Poll{Every: 50 * time.Millisecond, Patience: time.Minute}.Until(t, "there is something of each kind to lose", func() (stocked bool) {
		n.locked(func() {
			has := func(prefix string, is bool) bool {
				return slices.ContainsFunc(slices.Collect(maps.Keys(n.endings)), func(what string) bool {
					return strings.HasPrefix(what, prefix) == is && !n.endings[what].confirmed.IsZero()
				})
			}
			guestsReport := func(s enquiry) bool { return s.link != nil && s.what == "/report" && s.status == http.StatusOK }
			stocked = has("finding-", true) && has("finding-", false) && slices.ContainsFunc(n.enquiries, guestsReport)
		})
		return stocked
	})
	s.injure(rand.New(rand.NewPCG(seed, 0)))
	stop()
	working.Wait()
	for i := range s.relays {
		s.killRelay(i)
	}
	s.store.Kill()
	s.store.Restart()
	for i := range s.relays {
		s.startRelay(i)
	}

	// Each second's report has every picture, and so shows that none is lost.
	for second := range 14 {
		for _, camera := range []string{"drone-1", "drone-2"} {
			from := recordedFrom.Add(time.Duration(second) * time.Second)
			last := enquiry{camera: camera, from: from, to: from.Add(999 * time.Millisecond), what: "/report"}
			last.exchange = s.settled("GET", last.url(s.urls[second%len(s.urls)]), s.SignIn(fmt.Sprint("auditor-", second, camera), "hosts"))
			if n.enquiries = append(n.enquiries, last); last.status != http.StatusOK && last.status != http.StatusNotFound {
				t.Errorf("%s gets %d %s", last.url(""), last.status, last.body)
			}
		}
	}
	tally := map[string]int{"links": len(n.links)}
	for _, asked := range n.enquiries {
		tally[n.judgeEnquiry(t, asked)]++
	}
	for _, m := range n.markings {
		if m.id != "" {
			tally["confirmed"]++
			tally["sent again"] += m.sends - 1
		}
	}
	if !maps.Equal(recordings, recordingsIn(s.store.Dir)) {
		t.Error("the store has changed outside the relays' folder")
	}
	t.Log(tally)
	for _, needed := range []string{"confirmed", "sent again", "tries after a revocation", "status 200 from list", "status 200 from report to a guest", "status 403", "status 0"} {
		if tally[needed] == 0 {
			t.Errorf("the run proves nothing, since it has no %s", needed)
		}
	}
}
