package share

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server/signin"
)

var hosts = signin.Groups{"hosts": {Watch: []string{"drone-*"}, Recordings: "240h", Share: true}}

func ada() token.Pass {
	return hosts.Entitle(token.Pass{ID: "1", Subject: "ada"}, []string{"hosts"}, time.Now())
}

func shellOf(s Store) Shell {
	return Shell{s, func() signin.Groups { return hosts }, func(token.Pass) bool { return false }, func(error) {}}
}

// memory is a Store whose lists can be slow to come back, and so can be old.
type memory struct {
	sync.Mutex
	objects map[string][]byte
	delays  []time.Duration // of the next lists; the last stays
	lists   int
}

func newMemory() *memory { return &memory{objects: map[string][]byte{}, delays: []time.Duration{0}} }

func (m *memory) delay(delays ...time.Duration) {
	m.Lock()
	defer m.Unlock()
	m.delays = delays
}

func (m *memory) Put(_ context.Context, key string, data []byte) error {
	m.Lock()
	defer m.Unlock()
	m.objects[key] = data
	return nil
}

func (m *memory) PutOnce(ctx context.Context, key string, data []byte) error {
	if _, err := m.Get(ctx, key, 1); err == nil {
		return nil
	}
	return m.Put(ctx, key, data)
}

func (m *memory) Get(_ context.Context, key string, _ int64) ([]byte, error) {
	m.Lock()
	defer m.Unlock()
	if m.objects[key] == nil {
		return nil, fs.ErrNotExist
	}
	return m.objects[key], nil
}

func (m *memory) List(ctx context.Context, folder, after string, most int) (keys []string, _ error) {
	m.Lock()
	for _, key := range slices.Sorted(maps.Keys(m.objects)) {
		if key, in := strings.CutPrefix(key, folder+"/"); in && key > after {
			keys = append(keys, key)
		}
	}
	delay := m.delays[0]
	m.delays, m.lists = m.delays[min(1, len(m.delays)-1):], m.lists+1
	m.Unlock()
	select {
	case <-time.After(delay):
		return keys[:min(most, len(keys))], nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func anHour() Terms { return Terms{Camera: "drone-1", Label: "Bo", To: time.Now().Add(time.Hour)} }

// inUse makes a link at one relay, and has another relay use it.
func inUse(t *testing.T, store Store) (maker, user *Links, pass token.Pass) {
	maker, user = NewLinks(shellOf(store)), NewLinks(shellOf(store))
	go user.Run(t.Context())
	link := testkit.Must(maker.Make(t.Context(), ada(), anHour()))
	return maker, user, testkit.Must(user.Check(t.Context(), link.Token))
}

// holdsFor returns how long a Pass goes on holding, up to a minute, and why it then does not.
func holdsFor(l *Links, pass token.Pass) (time.Duration, error) {
	began := time.Now()
	for time.Since(began) < time.Minute {
		if err := l.Lapsed(pass); err != nil {
			return time.Since(began), err
		}
		time.Sleep(10 * time.Millisecond)
	}
	return time.Minute, nil
}

func TestARevocationEndsALinkElsewhereWithinItsLeaseWhateverTheStoreDoes(t *testing.T) {
	for _, delay := range []time.Duration{0, 1900 * time.Millisecond, 2900 * time.Millisecond, 3400 * time.Millisecond, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			store := newMemory()
			maker, user, pass := inUse(t, store)
			store.delay(delay, 0, delay) // one that will be old when it comes, the revocation's own, and all the rest
			time.Sleep(renewEvery + time.Millisecond)
			testkit.Must(maker.Revoke(t.Context(), ada(), pass.ID))
			if held, _ := holdsFor(user, pass); held > leaseLife {
				t.Errorf("with answers that take %v, it held for %v", delay, held)
			}
			for range 1000 {
				if time.Sleep(10 * time.Millisecond); user.Lapsed(pass) == nil && time.Since(pass.Issued) > renewEvery+leaseLife {
					t.Fatalf("with answers that take %v, it came back", delay)
				}
			}
		})
	}
}

func TestALinkOutlastsALostAnswerButNotASilentStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newMemory()
		_, user, pass := inUse(t, store)
		store.delay(time.Hour, 500*time.Millisecond)
		if held, err := holdsFor(user, pass); err != nil {
			t.Errorf("after a lost answer it held for %v: %v", held, err)
		}
		store.delay(time.Hour)
		if held, err := holdsFor(user, pass); held > leaseLife || err != ErrUnchecked {
			t.Errorf("with no answers it held for %v: %v", held, err)
		}
	})
}

func TestMadeUpLinksCostTheStoreLittleAndTheLinksInUseNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newMemory()
		_, user, pass := inUse(t, store)
		for range 10_000 {
			if _, err := user.Check(t.Context(), token.NewLink()); err == nil || user.Lapsed(pass) != nil {
				t.Fatal("a made-up link was taken, or a real one has lapsed")
			}
			time.Sleep(time.Millisecond)
		}
		time.Sleep(idleAfter + 2*renewEvery)
		synctest.Wait()
		if store.lists > strangerBurst+10*strangerRate+50 || len(user.leases.byID) > 0 {
			t.Errorf("the store was asked %d times, and %d leases are kept", store.lists, len(user.leases.byID))
		}
	})
}

func TestAFloodOfMadeUpLinksKeepsNoNewGuestOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, secret := newMemory(), token.NewSecret()
		maker, user := NewLinks(shellOf(store)), NewLinks(shellOf(store))
		maker.Secrets, user.Secrets = token.Secrets{secret}, token.Secrets{token.NewSecret(), secret} // as while the secret is changed
		link := testkit.Must(maker.Make(t.Context(), ada(), anHour()))
		for range 2 * strangerBurst {
			user.Check(t.Context(), token.NewLink())
		}
		if _, err := user.Check(t.Context(), link.Token); err != nil {
			t.Error(err)
		}
	})
}

func TestAPersonHasABoundedNumberOfLinksUntilSomeExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		links := NewLinks(shellOf(newMemory()))
		for range mostLinks {
			testkit.Must(links.Make(t.Context(), ada(), anHour()))
		}
		if _, err := links.Make(t.Context(), ada(), anHour()); err != ErrTooMany {
			t.Errorf("one more: %v", err)
		}
		time.Sleep(time.Hour + time.Second)
		testkit.Must(links.Make(t.Context(), ada(), anHour()))
		if listed := testkit.Must(links.List(t.Context(), ada(), "ada")).Links; len(listed) != 1 {
			t.Errorf("%d are listed", len(listed))
		}
	})
}

func TestALinksRecordingsShrinkWithItsMakers(t *testing.T) {
	now := time.Date(2027, 1, 11, 0, 0, 0, 0, time.UTC)
	terms := Terms{Camera: "drone-1", Label: "Bo", From: now.Add(-239 * time.Hour), To: now.Add(-230 * time.Hour), Recordings: true, Expires: now.Add(48 * time.Hour)}
	grant := testkit.Must(grantFor(terms, ada(), hosts, now))
	if span, _ := testkit.Must(grant.pass("1", hosts, now.Add(5*time.Hour))).OpensOf("drone-1"); span != (token.Span{From: now.Add(-235 * time.Hour), To: terms.To}) {
		t.Errorf("five hours on, it opens %v", span)
	}
	if span, err := testkit.Must(grant.pass("1", hosts, now.Add(10*time.Hour))).OpensOf("drone-1"); err == nil {
		t.Errorf("ten hours on, it opens %v", span)
	}
}

// The sample was stored by the first version. It must never be changed.
func TestWhatTheFirstVersionStoredStillOpens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		root, day := t.TempDir(), time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC)
		if err := os.CopyFS(root, os.DirFS("testdata/v1")); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Until(day.Add(11 * time.Hour)))
		shell := shellOf(In(archive.Dir(root)))
		links, text := NewLinks(shell), "link_"+strings.Repeat("A", 26)
		pass := testkit.Must(links.Check(t.Context(), text))
		span, _ := pass.OpensOf("drone-1")
		if got := fmt.Sprint(pass.Subject, pass.Watch, span, " ", pass.Link.Maker.Issued.Sub(day)); got != "Bo (link from ada)[drone-1] only from 2027-01-08T10:00:00Z to 2027-01-08T12:00:00Z 8h0m0s" {
			t.Errorf("the link gives %s", got)
		}
		if _, err := links.Check(t.Context(), "link_"+strings.Repeat("B", 26)); err != ErrRevoked {
			t.Errorf("the revoked one: %v", err)
		}
		if listed := testkit.Must(links.List(t.Context(), ada(), "ada")).Links; len(listed) != 2 || listed[0].Revoked == listed[1].Revoked {
			t.Errorf("the list: %+v", listed)
		}
		search := func() Found {
			return testkit.Must(NewDownloads(shell).Search(t.Context(), Query{From: day.Add(13 * time.Hour).UnixMilli(), To: day.Add(13 * time.Hour).UnixMilli()}))
		}
		if found := search().Downloads; len(found) != 1 || found[0].TokenID != pass.ID || found[0].To.Sub(found[0].From) != time.Minute {
			t.Errorf("the downloads: %+v", found)
		}

		for _, pattern := range []string{"links/v1/*/grant.json", "downloads/v1/*/*"} {
			for _, name := range testkit.Must(filepath.Glob(filepath.Join(root, archive.SharedFolder, pattern))) {
				os.WriteFile(name, []byte(strings.Replace(string(testkit.Must(os.ReadFile(name))), `"version":1`, `"version":2`, 1)), 0o600)
			}
		}
		if _, err := NewLinks(shell).Check(t.Context(), text); !errors.Is(err, ErrUnchecked) || search().Unreadable != 1 {
			t.Errorf("of a later version, a link gives %v, and the downloads %+v", err, search())
		}
	})
}

func TestASearchOfManyDownloadsGoesOnWhereItStopped(t *testing.T) {
	downloads, began := NewDownloads(shellOf(newMemory())), time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC)
	for i := range 2500 {
		downloads.Record(t.Context(), Download{At: began.Add(time.Duration(i/2) * time.Minute), Camera: "drone-1", Bytes: int64(i)})
	}
	seen := map[int64]int{}
	for q := (Query{From: began.Add(50 * time.Minute).UnixMilli(), To: began.Add(1199 * time.Minute).UnixMilli(), After: "0"}); q.After != ""; {
		found := testkit.Must(downloads.Search(t.Context(), q))
		for _, d := range found.Downloads {
			seen[d.Bytes]++
		}
		q.After = found.Next
	}
	for i := range int64(2500) {
		if wanted := 100 <= i && i < 2400; seen[i] > 1 || (seen[i] == 1) != wanted {
			t.Fatalf("download %d was found %d times", i, seen[i])
		}
	}
}

func TestALinksDownloadOutlastsItsLiveSpanButNotItsMakersRight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		groups, shell := maps.Clone(hosts), shellOf(newMemory())
		shell.Groups = func() signin.Groups { return groups }
		links, terms := NewLinks(shell), anHour()
		terms.Recordings, terms.Expires = true, terms.To.Add(time.Hour)
		pass := testkit.Must(links.Check(t.Context(), testkit.Must(links.Make(t.Context(), ada(), terms)).Token))
		download := pass.ForDownloads()
		if !pass.Expires.Equal(terms.To) || !download.Expires.Equal(terms.Expires) || download.MayWatch("drone-1") {
			t.Errorf("it watches until %v, and downloads with %+v", pass.Expires, download)
		}
		groups["hosts"] = signin.Group{Watch: []string{"drone-*"}, Share: true}
		if live, recorded := links.Lapsed(pass), links.Lapsed(download); live != nil || recorded != ErrOrphaned {
			t.Errorf("once its maker has no recordings, watching has %v, and a download %v", live, recorded)
		}
	})
}
