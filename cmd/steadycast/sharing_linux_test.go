package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/archive/s3test"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server/share"
	"github.com/steadycast/steadycast/internal/server/signin/signintest"
	"github.com/steadycast/steadycast/lab/footage"
)

// cable carries TCP to an address. While it is cut it holds what is sent, and delivers that late, as a network may.
type cable struct {
	address string
	cut     atomic.Bool
}

func layCable(t *testing.T, to string) *cable {
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	c := &cable{address: listener.Addr().String()}
	carry := func(from, into net.Conn) {
		defer into.Close()
		for buffer := make([]byte, 32<<10); ; {
			n, err := from.Read(buffer)
			for c.cut.Load() && t.Context().Err() == nil {
				time.Sleep(10 * time.Millisecond)
			}
			if _, failed := into.Write(buffer[:n]); cmp.Or(err, failed) != nil {
				return
			}
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", to); err != nil {
				near.Close()
			} else {
				go carry(near, far)
				go carry(far, near)
			}
		}
	}()
	return c
}

// exchange is a request, as its client saw it. Its status is 0 if no whole answer came.
type exchange struct {
	began, ended time.Time
	status       int
	header       http.Header
	body         []byte
}

// exchangeWith takes headers in pairs.
func exchangeWith(ctx context.Context, method, url, bearer, body string, headers ...string) (e exchange) {
	ctx, cancel := context.WithTimeout(ctx, 8*time.Second)
	defer cancel()
	request := testkit.Must(http.NewRequestWithContext(ctx, method, url, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+bearer)
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	request.Close, e.began = true, time.Now()
	if response, err := http.DefaultTransport.RoundTrip(request); err == nil {
		defer response.Body.Close()
		if e.body, err = io.ReadAll(response.Body); err == nil {
			e.status, e.header = response.StatusCode, response.Header
		}
	}
	e.ended = time.Now()
	return e
}

// ending is when somebody first asked that a link or a maker be revoked, and when that was first confirmed.
type ending struct{ asked, confirmed time.Time }

// The things that a link's holder tries. A live link and one of the past each allow one.
const (
	offerOwn    = "POST /whep/drone-1" // with no offer, so 415 means that it was let in
	offerOther  = "POST /whep/drone-2"
	clipInside  = "GET /api/recordings/drone-1/clip?from=2027-01-08T23:59:45Z&to=2027-01-08T23:59:59Z&part=1"
	clipOutside = "GET /api/recordings/drone-1/clip?from=2027-01-08T23:59:55Z&to=2027-01-08T23:59:57Z&part=1"
)

func allowedBy(link share.Link) string {
	if link.Recordings {
		return clipInside
	}
	return offerOwn
}

type attempt struct {
	exchange
	link    share.Link
	request string
}

func (a attempt) admitted() bool {
	return a.status == http.StatusOK || a.status == http.StatusUnsupportedMediaType
}

// ledger is all that the clients were told.
type ledger struct {
	sync.Mutex
	asked    int // for links
	links    []share.Link
	endings  map[string]ending // by a link's ID or a maker's name
	attempts []attempt
}

func (l *ledger) locked(f func()) {
	l.Lock()
	defer l.Unlock()
	f()
}

// revoke notes what comes of a request, which reports whether it was confirmed.
func (l *ledger) revoke(what string, ask func() bool) {
	l.locked(func() { l.endings[what] = ending{cmp.Or(l.endings[what].asked, time.Now()), l.endings[what].confirmed} })
	if ask() {
		l.locked(func() { l.endings[what] = ending{l.endings[what].asked, cmp.Or(l.endings[what].confirmed, time.Now())} })
	}
}

// endingOf returns the earlier of a link's own and its maker's.
func (l *ledger) endingOf(link share.Link) ending {
	l.Lock()
	defer l.Unlock()
	first := func(a, b time.Time) time.Time {
		if a.IsZero() || !b.IsZero() && b.Before(a) {
			return b
		}
		return a
	}
	own, makers := l.endings[link.ID], l.endings[link.Maker]
	return ending{first(own.asked, makers.asked), first(own.confirmed, makers.confirmed)}
}

// pick favours the newest links, so that a few are far busier than the rest.
func (l *ledger) pick(random *rand.Rand) (link share.Link, ok bool) {
	l.Lock()
	defer l.Unlock()
	if len(l.links) == 0 {
		return link, false
	}
	return l.links[len(l.links)-1-random.IntN(1+random.IntN(len(l.links)))], true
}

func (l *ledger) isStocked() bool {
	l.Lock()
	defer l.Unlock()
	got := func(status int) bool {
		return slices.ContainsFunc(l.attempts, func(a attempt) bool { return a.status == status })
	}
	revoked := slices.ContainsFunc(l.links, func(link share.Link) bool { return !l.endings[link.ID].confirmed.IsZero() })
	return revoked && got(http.StatusOK) && got(http.StatusUnsupportedMediaType)
}

const revokedWithin = 5 * time.Second

// judge holds an attempt to the promises, and reports whether it was made after its link had to be dead.
func (l *ledger) judge(t *testing.T, a attempt) (late bool) {
	end := l.endingOf(a.link)
	late = !end.confirmed.IsZero() && a.began.Sub(end.confirmed) > revokedWithin
	untouched := end.asked.IsZero() || a.ended.Before(end.asked)
	refused := a.status == http.StatusUnauthorized || a.status == http.StatusForbidden && a.request == allowedBy(a.link)
	clipEnd, _ := archive.ParseTime(a.header.Get("Steadycast-End"))
	switch {
	case a.admitted() && (a.request != allowedBy(a.link) || clipEnd.After(a.link.To)):
		t.Errorf("%+v was let in to %s, until %v", a.link, a.request, clipEnd)
	case a.admitted() && late:
		t.Errorf("%+v was let in %v after its revocation was confirmed", a.link, a.began.Sub(end.confirmed))
	case refused && untouched:
		t.Errorf("%+v, which nobody had revoked, got %d %s", a.link, a.status, a.body)
	}
	return late
}

// sharingSite is three relays, each with a cable of its own from its peers and to the store.
type sharingSite struct {
	site
	*signintest.Provider
	store            *s3test.Server
	urls             [3]string // which no cable cuts
	toPeers, toStore [3]*cable
	relays           [3]*exec.Cmd
	operator         string
}

func startSharingSite(t *testing.T) *sharingSite {
	s := &sharingSite{Provider: signintest.Start(t, "hosts: {watch: [drone-*], recordings: all, share: true, findings: true}"), store: s3test.Start(t)}
	s.site = site{t, t.TempDir(), []string{"STEADYCAST_SECRET=ABCDEFGHIJKLMNOPQRSTUVWXYZ", "AWS_ACCESS_KEY_ID=" + s3test.ID, "AWS_SECRET_ACCESS_KEY=" + s3test.Secret}}
	if err := os.CopyFS(s.store.Dir, os.DirFS("../../internal/archive/testdata/v1")); err != nil {
		t.Fatal(err)
	}
	signer := token.NewSigner()
	s.write("keys.pub", signer.PublicPEM())
	s.operator = testkit.Must(signer.Sign("operator", token.Everything, time.Now().Add(time.Hour)))
	for i := range s.relays {
		address := unusedAddress()
		s.urls[i], s.toPeers[i], s.toStore[i] = "http://"+address, layCable(t, address), layCable(t, s.store.Address)
	}
	for i := range s.relays {
		s.startRelay(i)
	}
	s.awaitReady()
	return s
}

func (s *sharingSite) startRelay(i int) {
	s.relays[i] = s.start("steadycast relay --listen %s --url http://%s --udp 127.0.0.1:0 --plain-http --keys keys.pub --state-dir state-%d --log-level warn "+
		"--peers http://%s,http://%s,http://%s --share --store %s --oidc-issuer %s --oidc-client-id pages --oidc-groups %s",
		strings.TrimPrefix(s.urls[i], "http://"), s.toPeers[i].address, i, s.toPeers[0].address, s.toPeers[1].address, s.toPeers[2].address,
		strings.Replace(s.store.URL, s.store.Address, s.toStore[i].address, 1), s.Config.Issuer, s.Config.Groups)
}

func (s *sharingSite) killRelay(i int) {
	s.relays[i].Process.Kill()
	s.relays[i].Wait()
}

// settled repeats a request until it gets an answer that is not "try again".
func (s *sharingSite) settled(method, url, bearer string) (e exchange) {
	testkit.Poll{Every: 50 * time.Millisecond, Patience: time.Minute}.Until(s.T, url+" answers", func() bool {
		e = exchangeWith(s.Context(), method, url, bearer, "")
		return e.status != 0 && e.status != http.StatusServiceUnavailable
	})
	return e
}

func (s *sharingSite) awaitReady() {
	for _, url := range s.urls {
		s.settled("GET", url+"/api/me", s.SignIn("anybody", "hosts"))
	}
}

// injure does each kind of fault once, in a seeded order. Those that could make a lease outlast a revocation last longer than that may.
func (s *sharingSite) injure(random *rand.Rand) {
	const short, long = time.Second, revokedWithin + 1500*time.Millisecond
	cut := func(d time.Duration, cables ...*cable) {
		for _, c := range cables {
			c.cut.Store(true)
			defer c.cut.Store(false)
		}
		time.Sleep(d)
	}
	faults := []func(relay int){
		func(i int) { s.killRelay(i); time.Sleep(short); s.startRelay(i) },
		func(i int) {
			s.awaitReady() // so that the others have all that it had
			s.killRelay(i)
			os.RemoveAll(filepath.Join(s.dir, fmt.Sprint("state-", i)))
			s.startRelay(i)
		},
		func(i int) {
			s.relays[i].Process.Signal(syscall.SIGSTOP)
			time.Sleep(long)
			s.relays[i].Process.Signal(syscall.SIGCONT)
		},
		func(i int) { cut(long, s.toStore[i], s.toPeers[i]) },
		func(i int) { cut(2*short, s.toPeers[i]) },
		func(int) { s.store.Kill(); time.Sleep(short); s.store.Restart() },
		func(int) { s.store.Signal(syscall.SIGSTOP); time.Sleep(long); s.store.Signal(syscall.SIGCONT) },
	}
	for _, n := range random.Perm(len(faults)) {
		time.Sleep(short)
		faults[n](random.IntN(len(s.relays)))
	}
}

// spared is the maker of whom nothing is ever revoked.
const spared = "maker-0"

func (s *sharingSite) revokeLink(ctx context.Context, l *ledger, link share.Link, relay string) {
	l.revoke(link.ID, func() bool {
		return exchangeWith(ctx, "DELETE", relay+"/api/links/"+link.ID, s.SignIn(link.Maker, "hosts"), "").status == http.StatusOK
	})
}

// host makes a link, or revokes one, or now and then a maker.
func (s *sharingSite) host(ctx context.Context, l *ledger, random *rand.Rand, relay string) {
	link, some := l.pick(random)
	switch n := random.IntN(20); {
	case n < 12 || !some:
		var maker string
		l.locked(func() { maker, l.asked = fmt.Sprint("maker-", l.asked/10), l.asked+1 })
		hence := time.Now().Add(time.Hour).Format(time.RFC3339)
		terms := []string{`"to": "` + hence + `"`, `"from": "2027-01-08T23:59:45Z", "to": "2027-01-08T23:59:50Z", "recordings": true, "expires": "` + hence + `"`}[n%2]
		var made share.Link
		if e := exchangeWith(ctx, "POST", relay+"/api/links", s.SignIn(maker, "hosts"), `{"camera": "drone-1", "label": "Bo", `+terms+`}`); e.status == http.StatusCreated {
			json.Unmarshal(e.body, &made)
			l.locked(func() { l.links = append(l.links, made) })
		}
	case link.Maker == spared:
	case n < 19:
		s.revokeLink(ctx, l, link, relay)
	default:
		l.revoke(link.Maker, func() bool {
			return strings.Contains(string(exchangeWith(ctx, "POST", relay+"/api/revocations", s.operator, `{"kind": "name", "id": "`+link.Maker+`"}`).body), `"confirmed":true`)
		})
	}
}

// guest tries something with a link: as a rule, what that allows.
func (s *sharingSite) guest(ctx context.Context, l *ledger, random *rand.Rand, relay string) {
	if link, ok := l.pick(random); ok {
		request := []string{allowedBy(link), allowedBy(link), allowedBy(link), offerOwn, offerOther, clipInside, clipOutside}[random.IntN(7)]
		method, path, _ := strings.Cut(request, " ")
		a := attempt{exchangeWith(ctx, method, relay+path, link.Token, ""), link, request}
		l.locked(func() { l.attempts = append(l.attempts, a) })
	}
}

// watcher is a link's viewer, and when the last frame that it got was captured.
type watcher struct {
	*client.Viewer
	link share.Link
	last atomic.Int64
}

// watch keeps a few live links watched. When there are enough, it revokes the oldest.
func (s *sharingSite) watch(ctx context.Context, l *ledger, random *rand.Rand, watchers *[]*watcher) {
	isGood := func(link share.Link) bool { return l.endingOf(link).confirmed.IsZero() }
	if good := slices.DeleteFunc(slices.Clone(*watchers), func(w *watcher) bool { return !isGood(w.link) }); len(good) == 3 {
		s.revokeLink(ctx, l, good[0].link, s.urls[random.IntN(len(s.urls))])
		time.Sleep(time.Second)
		return
	}
	link, ok := l.pick(random)
	if !ok || link.Recordings || link.Maker == spared {
		return
	}
	w := &watcher{link: link}
	w.Viewer = testkit.Must(client.Watch(client.WatchConfig{
		Relays: s.urls[:], Camera: "drone-1", Token: link.Token, Network: client.Network{PlainHTTP: true},
		OnFrame: func(f client.Frame) { w.last.Store(f.Captured.UnixMilli()) },
	}))
	s.Cleanup(w.Close)
	*watchers = append(*watchers, w)
}

// STEADYCAST_SEED gives it another seed.
func TestNoConfirmedLinkOrRevocationIsLostAndNobodySeesMoreWhileRelaysAndTheStoreFail(t *testing.T) {
	if ranCommand() {
		return
	}
	seed := testkit.Must(strconv.ParseUint(cmp.Or(os.Getenv("STEADYCAST_SEED"), "1"), 10, 64))
	s, l := startSharingSite(t), &ledger{endings: map[string]ending{}}
	camera := testkit.Must(footage.Pipeline().Camera(0).Publish(client.PublishConfig{Relays: s.urls[:], Camera: "drone-1", Token: s.operator, Network: client.Network{PlainHTTP: true}}))
	defer camera.Close()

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
	var watchers []*watcher
	work(200*time.Millisecond, func(random *rand.Rand) { s.watch(ctx, l, random, &watchers) })
	for _, relay := range s.urls { // each has clients of its own, so that one which hangs holds up no other's
		work(300*time.Millisecond, func(random *rand.Rand) { s.host(ctx, l, random, relay) })
		for range 3 {
			work(50*time.Millisecond, func(random *rand.Rand) { s.guest(ctx, l, random, relay) })
		}
	}
	testkit.Poll{Every: 50 * time.Millisecond, Patience: time.Minute}.Until(t, "there is something of each kind to lose", l.isStocked)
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

	tally := map[string]int{"links": len(l.links)}
	sent := map[string]int{}
	for _, a := range l.attempts {
		tally[fmt.Sprint("status ", a.status)]++
		if l.judge(t, a) {
			tally["tries after a revocation"]++
		}
		if a.status == http.StatusOK {
			sent[a.link.ID+a.header.Get("Steadycast-Sha256")]++
		}
	}
	s.checkLinks(l, tally)
	s.checkDownloads(sent)
	s.checkWatchers(l, watchers)
	t.Log(tally)
	for _, needed := range []string{"kept", "revoked", "tries after a revocation", "status 200", "status 415", "status 403", "status 503"} {
		if tally[needed] == 0 {
			t.Errorf("the run proves nothing, since it has no %s", needed)
		}
	}
}

// checkLinks asks about each confirmed link once everything has been restarted.
func (s *sharingSite) checkLinks(l *ledger, tally map[string]int) {
	lists := map[string][]share.Link{}
	for i, link := range l.links {
		relay, end := s.urls[i%len(s.urls)], l.endingOf(link)
		if lists[link.Maker] == nil {
			var answer struct{ Links []share.Link }
			json.Unmarshal(s.settled("GET", relay+"/api/links?maker="+link.Maker, s.operator).body, &answer)
			lists[link.Maker] = answer.Links
		}
		listed := slices.ContainsFunc(lists[link.Maker], func(other share.Link) bool { return other.ID == link.ID && other.Terms == link.Terms })
		switch got := s.settled("GET", relay+"/api/me", link.Token); {
		case !listed:
			s.Errorf("%+v is not in its maker's list", link)
		case end.asked.IsZero() && got.status == http.StatusOK:
			tally["kept"]++
		case !end.asked.IsZero() && strings.Contains(string(got.body), "has been revoked"):
			tally["revoked"]++
		case end.asked.IsZero() || !end.confirmed.IsZero():
			s.Errorf("%+v, with the revocation %+v, gets %d %s", link, end, got.status, got.body)
		}
	}
}

// checkDownloads takes how often each link was sent each clip.
func (s *sharingSite) checkDownloads(sent map[string]int) {
	for after := "0"; after != ""; {
		var found share.Found
		json.Unmarshal(s.settled("GET", s.urls[0]+"/api/downloads?after="+after, s.operator).body, &found)
		for _, d := range found.Downloads {
			sent[d.TokenID+d.SHA256]--
		}
		after = found.Next
	}
	for clip, unrecorded := range sent {
		if unrecorded > 0 {
			s.Errorf("%d downloads of %s are not in the history", unrecorded, clip)
		}
	}
}

// checkWatchers waits for video where a link is still good, and checks that none came late where it is not.
func (s *sharingSite) checkWatchers(l *ledger, watchers []*watcher) {
	restarted := time.Now().UnixMilli()
	for _, w := range watchers {
		if l.endingOf(w.link).asked.IsZero() {
			testkit.Poll{Every: 50 * time.Millisecond, Patience: time.Minute}.Until(s.T, "a good link's picture is back", func() bool { return w.last.Load() > restarted })
		}
	}
	for _, w := range watchers {
		if end := l.endingOf(w.link); !end.confirmed.IsZero() && w.last.Load() > 0 {
			late := time.UnixMilli(w.last.Load()).Sub(end.confirmed)
			if s.Logf("a revoked link's last frame was captured %v after the confirmation", late); late > revokedWithin {
				s.Errorf("%+v was sent video for too long", w.link)
			}
		}
	}
}
