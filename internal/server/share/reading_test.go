package share

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// faulty is a Store that fails the requests which a function picks.
type faulty struct {
	Store
	fails func(verb, key string) bool
}

var errFault = errors.New("a fault")

func (f faulty) Get(ctx context.Context, key string, most int64) ([]byte, error) {
	if f.fails("get", key) {
		return nil, errFault
	}
	return f.Store.Get(ctx, key, most)
}

func (f faulty) Put(ctx context.Context, key string, data []byte) error {
	if f.fails("put", key) {
		return errFault
	}
	return f.Store.Put(ctx, key, data)
}

func TestAFailureIsAnObjectsOwnOnlyIfItLastsAndTheStoreIsWell(t *testing.T) {
	store := newMemory()
	store.objects["f/a.json"] = []byte("{}")
	var tries atomic.Int32
	for rule, tc := range map[string]struct {
		fails func(verb, key string) bool
		want  error
	}{
		"a bad sector":            {func(_, key string) bool { return key == "f/a.json" }, ErrUnreadable},
		"keys that may only list": {func(string, string) bool { return true }, ErrStore},
		"a failure that passes":   {func(_, key string) bool { return key == "f/a.json" && tries.Add(1) < 5 }, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			err := Read(t.Context(), faulty{store, tc.fails}, "f/a.json", 9, func([]byte) error { return nil })
			if got := Explain(err, func(error) {}); got != tc.want {
				t.Errorf("%s: got %v", rule, err)
			}
		})
	}
}

func TestALinkThatCannotBeReadHidesNoOtherAndCanBeRevokedByItsMaker(t *testing.T) {
	store := newMemory()
	links := NewLinks(shellOf(store))
	good, bad := testkit.Must(links.Make(t.Context(), ada(), anHour())), testkit.Must(links.Make(t.Context(), ada(), anHour()))
	key := folderOf(bad.ID) + "/" + grantFile
	store.objects[key] = bytes.Replace(store.objects[key], []byte(`"version":1`), []byte(`"version":2`), 1)
	if got, err := links.List(t.Context(), ada(), "ada"); err != nil || len(got.Links) != 1 || got.Links[0].ID != good.ID || !slices.Equal(got.Unreadable, []string{bad.ID}) {
		t.Errorf("the list is %+v, %v", got, err)
	}
	if _, err := links.Revoke(t.Context(), hosts.Entitle(token.Pass{Subject: "bo"}, []string{"hosts"}, time.Now()), bad.ID); !errors.Is(err, ErrNotFound) {
		t.Errorf("another's revocation: %v", err)
	}
	if _, err := links.Revoke(t.Context(), ada(), bad.ID); err != nil || store.objects[folderOf(bad.ID)+"/"+revokedFile] == nil {
		t.Errorf("its maker's: %v", err)
	}
}

func TestLinksThatWereNeverMadeDoNotCount(t *testing.T) {
	store := newMemory()
	failing := NewLinks(shellOf(faulty{store, func(verb, key string) bool { return verb == "put" && strings.HasSuffix(key, grantFile) }}))
	if _, err := failing.Make(t.Context(), ada(), anHour()); err == nil || len(store.objects) > 0 {
		t.Errorf("a failure gives %v, and leaves %s", err, store.objects)
	}
	for i := range mostLinks { // as an earlier release left them
		store.objects[fmt.Sprintf("%s/%013d-%032x.json", makersFolder("ada"), anHour().To.UnixMilli(), i)] = []byte("{}")
	}
	if _, err := NewLinks(shellOf(store)).Make(t.Context(), ada(), anHour()); err != nil {
		t.Error(err)
	}
}

func TestDownloadsAreFoundFromTheBeginningAndByTheAddressOfSomebodyWithNoName(t *testing.T) {
	store := newMemory()
	downloads := NewDownloads(shellOf(faulty{store, func(verb, key string) bool {
		return verb == "get" && strings.Contains(key, "-bad.") && strings.HasSuffix(key, ".json")
	}}))
	for _, camera := range []string{"good", "bad"} {
		testkit.Must(0, downloads.Record(t.Context(), Download{At: time.Now(), Camera: camera, Address: netip.MustParseAddr("192.0.2.7")}))
	}
	for name, want := range map[string]int{"": 1, "192.0.2.7": 1, "192.0.2.7:4000": 1, "ada": 0} {
		found, err := downloads.Search(t.Context(), Query{To: time.Now().UnixMilli(), Name: name})
		if err != nil || len(found.Downloads) != want || len(found.UnreadableKeys) != 1 {
			t.Errorf("%q finds %+v, %v", name, found, err)
		}
	}
}

func TestAGuestWhoIsRevokedByNameStaysSoWhenTheSpanBegins(t *testing.T) {
	terms := anHour()
	terms.From = time.Now().Add(time.Minute)
	grant := testkit.Must(grantFor(terms, ada(), hosts, time.Now()))
	revoked := revocation.Of(revocation.Entry{Kind: revocation.Name, ID: "Bo (link from ada)", At: time.Now().Unix()})
	if pass := testkit.Must(grant.pass("id", hosts, terms.From.Add(time.Second))); !pass.MayWatch("drone-1") || !revoked.Revokes(pass) {
		t.Errorf("it has %+v", pass)
	}
}

func TestRenewalsAreSpreadOverTheSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ls leases
		var asked atomic.Int32
		ls.init(func(_ context.Context, _ string, g *Grant) (standing, error) {
			asked.Add(1)
			return standing{grant: g}, nil
		})
		for i := range mostLeases {
			ls.note(fmt.Sprint(i), standing{grant: &Grant{}}, time.Now())
		}
		go ls.run(t.Context())
		time.Sleep(time.Millisecond)
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			if n := asked.Swap(0); n > mostLeases/7 {
				t.Fatalf("%d in a tenth of a second", n)
			}
			for i := range mostLeases {
				if _, err := ls.use(fmt.Sprint(i)); err != nil {
					t.Fatal("a lease has run out")
				}
			}
		}
	})
}

func TestAFullListOfLinksComesFromAFarStoreAndASlowOneCanRevoke(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newMemory()
		links := NewLinks(shellOf(store))
		var last Link
		for range mostLinks {
			last = testkit.Must(links.Make(t.Context(), ada(), anHour()))
		}
		store.delay(400 * time.Millisecond)
		if got, err := links.List(t.Context(), ada(), "ada"); err != nil || len(got.Links) != mostLinks {
			t.Errorf("it lists %d, %v", len(got.Links), err)
		}
		store.delay(4 * time.Second) // for a listing and a reading
		if _, err := links.Revoke(t.Context(), ada(), last.ID); err != nil {
			t.Error(err)
		}
	})
}

func TestAnObjectWhoseReadingHangsHidesNoOther(t *testing.T) {
	if testkit.KnownBug(t, `the whole list fails`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		store := newMemory()
		links := NewLinks(shellOf(store))
		testkit.Must(links.Make(t.Context(), ada(), anHour()))
		bad := folderOf(testkit.Must(links.Make(t.Context(), ada(), anHour())).ID) + "/" + grantFile
		hanging := faulty{store, func(_, key string) bool {
			if key == bad {
				time.Sleep(time.Minute)
			}
			return key == bad
		}}
		if got, err := NewLinks(shellOf(hanging)).List(t.Context(), ada(), "ada"); err != nil || len(got.Links) != 1 || len(got.Unreadable) != 1 {
			t.Errorf("the whole list fails: %+v, %v", got, err)
		}
		time.Sleep(time.Minute) // for the readings to end
	})
}

func TestObjectsThatAreSlowWhileListingsAreQuickAreRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newMemory()
		store.objects["f/a.json"] = []byte("{}")
		var asked atomic.Int32
		slow := faulty{store, func(_, key string) bool {
			if asked.Add(1); key == "f/a.json" {
				time.Sleep(14 * time.Second)
			}
			return false
		}}
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		if err := Read(ctx, slow, "f/a.json", 9, func([]byte) error { return nil }); err != nil || asked.Load() != 1 {
			t.Errorf("after %d requests: %v", asked.Load(), err)
		}
	})
}

func TestRequestsAtOnceDoNotPassTheLimitOfLinks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newMemory()
		links := NewLinks(shellOf(store))
		for range mostLinks - 1 {
			testkit.Must(links.Make(t.Context(), ada(), anHour()))
		}
		store.delay(time.Millisecond)
		var making sync.WaitGroup
		for range 4 {
			making.Go(func() { links.Make(t.Context(), ada(), anHour()) })
		}
		making.Wait()
		if n := len(testkit.Must(links.List(t.Context(), ada(), "ada")).Links); n > mostLinks {
			t.Errorf("she has %d links", n)
		}
		links.Make(t.Context(), ada(), anHour())
		if n := len(testkit.Must(links.List(t.Context(), ada(), "ada")).Links); n != mostLinks {
			t.Errorf("after another try she has %d links", n)
		}
	})
}
