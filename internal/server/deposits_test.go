package server_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
)

func TestAnEdgeConfirmsOnlyWhatWouldOutlastItsDisks(t *testing.T) {
	f, dir := newFirm(t), t.TempDir()
	shore := f.start(server.Config{StateDir: dir})
	ship := f.edge(token.Grant{Edge: "ship", Watch: []string{"*"}}, shore.url, 1)
	aboard, operator := ship.relays[0], ship.token(token.Grant{Operate: true, At: "ship"})
	revoke := func() (receipt revocation.Receipt) {
		bearer := ship.crew()
		entry := testkit.Must(json.Marshal(revocation.Entry{Kind: revocation.Token, ID: testkit.Must(token.Inspect(bearer)).ID}))
		json.Unmarshal([]byte(call("POST", aboard.url+revocation.Path+"?valid_at=ship", operator, string(entry)).body), &receipt)
		if !refusesAsRevoked(aboard, bearer) {
			t.Fatal("it is not in force")
		}
		return receipt
	}
	obstacle := filepath.Join(dir, "revocations.json.new")
	eventually(t, "the cluster's disk refuses writes", func() bool { return os.Mkdir(obstacle, 0o700) == nil })
	receipt := revoke()
	if receipt.Confirmed {
		t.Error("it is confirmed, though the cluster has saved no copy")
	}
	os.Remove(obstacle)
	eventually(t, "a check confirms it", func() bool {
		return get[revocation.Receipt](aboard.url+revocation.CheckPath+"?valid_at=ship&kind=token&id="+receipt.Entry.ID, operator).Confirmed
	})
	shore.Close()
	if receipt := revoke(); receipt.Confirmed || len(receipt.Unreached) != 1 || string(receipt.Unreached[0].Relay) != shore.url {
		t.Errorf("with no link: %+v", receipt)
	}
}
