package server_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/cluster/denylist"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/server/statedir"
)

func TestAnOldCopyOfTheStoreBringsNoRevokedLinkBack(t *testing.T) {
	s := sharer{firm: newFirm(t), store: t.TempDir()}
	s.Provider = s.provider()
	config := server.Config{SignIn: s.Config, Store: s.store, Share: true, StateDir: t.TempDir()}
	var roomless []revocation.Entry // these take no room from a link
	for i := range revocation.MaxEntries / 2 {
		roomless = append(roomless, revocation.SignOutOf(time.Now(), fmt.Sprint(i), time.Now()), revocation.Entry{Kind: revocation.Token, ID: fmt.Sprint(i), At: 1, Expires: 2})
	}
	dir := testkit.Must(statedir.Lock(config.StateDir))
	testkit.Must(0, dir.Save(denylist.State{List: revocation.Of(roomless...)}))
	dir.Close()
	s.relay = s.start(config)
	ada := s.SignIn("ada", "hosts")
	link, other := s.link(ada, liveTerms("drone-1", time.Hour)), s.link(ada, liveTerms("drone-1", time.Hour))
	s.wantAnswer("a revocation", s.ask("DELETE", "/api/links/"+link.ID, ada, ""), 200, link.ID)
	eventually(t, "it is saved", func() bool {
		saved, _ := os.ReadFile(filepath.Join(config.StateDir, "revocations.json"))
		return bytes.Contains(saved, []byte(link.ID))
	})
	s.relay.Close()
	testkit.Must(0, os.Remove(filepath.Join(s.store, "steadycast.shared/links/v1", link.ID, "revoked.json")))
	s.relay = s.start(config)
	s.wantAnswer("the revoked link", s.ask("GET", "/api/me", link.Token, ""), 401, "revoked")
	s.wantAnswer("another", s.ask("GET", "/api/me", other.Token, ""), 200, "link from ada")
}

func TestAPieceThatCannotBeReadCostsAReportOnlyItsClip(t *testing.T) {
	s := newKeeper(t)
	ada := s.SignIn("ada", "engineers")
	s.keep("drone-1", ada, draftAt("2027-01-08T23:59:47Z", "A crack"), greyJPEG(8, 8))
	for _, piece := range testkit.Must(filepath.Glob(s.store + "/drone-1/v1/*/*/*.mp4")) {
		testkit.Must(0, errors.Join(os.Remove(piece), os.Symlink(s.store, piece))) // which even root cannot read
	}
	s.wantAnswer("the report", s.ask("GET", "/api/findings/drone-1/report", ada, ""), 200, "the store cannot read a piece")
}
