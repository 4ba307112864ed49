package server_test

import (
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
)

func TestAStoreWhoseDiskIsAwayIsNeitherEmptyNorWrittenTo(t *testing.T) {
	s := sharer{firm: newFirm(t), store: t.TempDir() + "/store"}
	s.Provider = s.provider()
	config := server.Config{SignIn: s.Config, Store: s.store, Share: true, StateDir: t.TempDir()}
	testkit.Must(0, os.Mkdir(s.store, 0o700))
	s.relay = s.start(config)
	ada, author := s.SignIn("ada", "hosts"), s.token(keeps("drone-1", token.Span{}))
	link := s.link(ada, liveTerms("drone-1", time.Hour))
	s.relay.Close()

	testkit.Must(0, os.Rename(s.store, s.store+".away"))
	testkit.Must(0, os.Mkdir(s.store, 0o700)) // as a container sees a share that its host lacks
	s.relay = s.start(config)
	s.wantAnswer("a sign-in", s.ask("GET", "/api/me", ada, ""), 200, "ada")
	finding, kind := findingForm(draftAt("2027-01-08T23:59:47Z", "A crack"), greyJPEG(8, 8))
	for what, got := range map[string]response{
		"a new finding":   call("POST", s.url+"/api/findings/drone-1", author, finding, "Content-Type", kind),
		"the findings":    call("GET", s.url+"/api/findings/drone-1", author, ""),
		"a new link":      call("POST", s.url+"/api/links", ada, liveTerms("drone-1", time.Hour)),
		"the older links": call("GET", s.url+"/api/links", ada, ""),
		"a guest":         call("GET", s.url+"/api/me", link.Token, ""),
	} {
		s.wantAnswer(what, got, 503, "store")
	}

	testkit.Must(0, os.Remove(s.store))
	testkit.Must(0, os.Rename(s.store+".away", s.store))
	s.wantAnswer("a guest, once it is back", s.ask("GET", "/api/me", link.Token, ""), 200, "link from ada")
}

func TestARelayThatIsNeverAskedLearnsOfTheSharedFolder(t *testing.T) {
	f, config := newFirm(t), server.Config{Store: t.TempDir(), Share: true, StateDir: t.TempDir()}
	r := f.whenReady(f.start(config))
	noted := func(text string) func() bool {
		return func() bool {
			note, _ := os.ReadFile(config.StateDir + "/shared-disk.json")
			return strings.Contains(string(note), text)
		}
	}
	eventually(t, "it has seen none", noted(`"existed":false`))
	testkit.Must(0, os.Mkdir(config.Store+"/steadycast.shared", 0o700))
	eventually(t, "it has seen another relay's", noted(`"existed":true`))
	testkit.Must(0, os.Remove(config.Store+"/steadycast.shared"))
	f.wantAnswer("the findings", call("GET", r.url+"/api/findings/drone-1", f.token(keeps("drone-1", token.Span{})), ""), 503, "store")
}

func TestANewRelayAsksItsPeersBeforeItTakesABareShareForANewStore(t *testing.T) {
	f, store, away := newFirm(t), t.TempDir(), t.TempDir()+"/away"
	author := f.token(keeps("drone-1", token.Span{}))
	save := func(at relay, note string) response {
		finding, kind := findingForm(draftAt("2027-01-08T23:59:47Z", note), greyJPEG(8, 8))
		return call("POST", at.url+"/api/findings/drone-1", author, finding, "Content-Type", kind)
	}
	old := f.whenReady(f.start(server.Config{Store: store, Share: true}))
	f.wantAnswer("the first finding", save(old, "before"), 201, "before")
	testkit.Must(0, os.Rename(store+"/steadycast.shared", away))

	fresh := f.whenReady(f.start(server.Config{Store: store, Share: true, Peers: []string{old.url}}))
	f.wantAnswer("a finding on the bare share", save(fresh, "meanwhile"), 503, "store")
	old.Close()
	f.wantAnswer("its list", call("GET", fresh.url+"/api/findings/drone-1", author, ""), 503, "store")

	testkit.Must(0, os.Rename(away, store+"/steadycast.shared"))
	f.wantAnswer("the list, once it is back", call("GET", fresh.url+"/api/findings/drone-1", author, ""), 200, "before")
}

func TestARelayThatStartedAloneHeedsThePeerThatFindsIt(t *testing.T) {
	f, store := newFirm(t), t.TempDir()
	author := f.token(keeps("drone-1", token.Span{}))
	seed := f.whenReady(f.start(server.Config{Store: t.TempDir(), Share: true}))
	f.wantAnswer("alone", call("GET", seed.url+"/api/findings/drone-1", author, ""), 200, "")
	testkit.Must(0, os.Mkdir(store+"/steadycast.shared", 0o700))
	f.start(server.Config{Store: store, Share: true, Peers: []string{seed.url}})
	eventually(t, "it takes its own for bare", func() bool {
		return call("GET", seed.url+"/api/findings/drone-1", author, "").StatusCode == 503
	})
}

func TestARelayThatTookABareShareForNewHeedsAPeerThatLaterSeesTheFolder(t *testing.T) {
	f := newFirm(t)
	author := f.token(keeps("drone-1", token.Span{}))
	mounted := f.whenReady(f.start(server.Config{Store: t.TempDir(), Share: true}))
	bare := f.whenReady(f.start(server.Config{Store: t.TempDir(), Share: true, Peers: []string{mounted.url}}))
	list := func(at relay) response { return call("GET", at.url+"/api/findings/drone-1", author, "") }
	eventually(t, "both take the store for new", func() bool { return list(bare).StatusCode == 200 && list(mounted).StatusCode == 200 })

	finding, kind := findingForm(draftAt("2027-01-08T23:59:47Z", "A crack"), greyJPEG(8, 8))
	f.wantAnswer("the first finding", call("POST", mounted.url+"/api/findings/drone-1", author, finding, "Content-Type", kind), 201, "A crack")
	eventually(t, "the other takes its own for bare", func() bool { return list(bare).StatusCode == 503 })
	mounted.Close()
	f.wantAnswer("a finding there, once its peer has gone", call("POST", bare.url+"/api/findings/drone-1", author, finding, "Content-Type", kind), 503, "store")
}

func TestAFirstFindingIsSavedThoughAMemberHasNeverAnswered(t *testing.T) {
	if testkit.KnownBug(t, `it gets 503`) {
		return
	}
	f := newFirm(t)
	r := f.start(server.Config{Store: t.TempDir(), Share: true, Peers: []string{"http://127.0.0.1:1"}})
	finding, kind := findingForm(draftAt("2027-01-08T23:59:47Z", "A crack"), greyJPEG(8, 8))
	if got := call("POST", r.url+"/api/findings/drone-1", f.token(keeps("drone-1", token.Span{})), finding, "Content-Type", kind); got.StatusCode != 201 {
		t.Errorf("it gets %d: %s", got.StatusCode, got.body)
	}
}

func TestAPeerThatHangsKeepsNoOtherFromSayingThatTheShareIsBare(t *testing.T) {
	f := newFirm(t)
	author := f.token(keeps("drone-1", token.Span{}))
	hangs, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer hangs.Close()
	mounted := f.whenReady(f.start(server.Config{Store: t.TempDir(), Share: true}))
	bare := f.start(server.Config{Store: t.TempDir(), Share: true, Peers: []string{mounted.url, "http://" + hangs.Addr().String()}})
	list := func(at relay) response { return call("GET", at.url+"/api/findings/drone-1", author, "") }
	eventually(t, "both take the store for new", func() bool { return list(mounted).StatusCode == 200 && list(bare).StatusCode == 200 })

	finding, kind := findingForm(draftAt("2027-01-08T23:59:47Z", "A crack"), greyJPEG(8, 8))
	f.wantAnswer("the first finding", call("POST", mounted.url+"/api/findings/drone-1", author, finding, "Content-Type", kind), 201, "A crack")
	f.wantAnswer("one on the bare share", call("POST", bare.url+"/api/findings/drone-1", author, finding, "Content-Type", kind), 503, "store")
}
