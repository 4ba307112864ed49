package acme

import (
	"crypto/tls"
	"os"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/server/acme/acmetest"
)

func TestTwoProcessesWithOneFolderEachKeepTheCertificateOfTheirOwnSettings(t *testing.T) {
	t.Parallel()
	w := newWorld(t, acmetest.Config{})
	old := w.machine("gateway.test", shared)
	w.Point(shared, old.start().at)
	old.await(shared, nil)
	eventually(t, "it is saved", func() bool { _, err := os.Stat(old.file()); return err == nil })

	next := w.machine("gateway.test", "pilots.test")
	next.dir = old.dir
	w.Point("pilots.test", next.start().at)
	next.await("pilots.test", nil)
	next.Close() // which saves it
	if old.syncFiles(); old.leaf(shared) == nil {
		t.Error("the old process has given its certificate up, and would order another")
	}
	if saved := testkit.Must(parseCertificate(testkit.Must(os.ReadFile(old.file())))); !saved.covers("pilots.test") {
		t.Error("the new process's file is replaced")
	}
}

func TestACertificateInAFormerFolderIsServedUntilThereIsAnother(t *testing.T) {
	t.Parallel()
	w := newWorld(t, acmetest.Config{})
	old := w.machine(shared).start()
	want := old.await(shared, nil)
	old.halt()
	w.down.Store(true)
	next := w.machine("gateway-1.test", shared)
	next.Keeper = testkit.Must(Start(next.config, w.secret, next.dir, testkit.Logger(t), old.dir))
	defer next.Close()
	if got := next.await(shared, nil); !got.Equal(want) {
		t.Errorf("it serves one for %v", got.DNSNames)
	}
	if _, err := next.GetCertificate(&tls.ClientHelloInfo{}); err != nil {
		t.Errorf("a caller who gives no name is refused: %v", err)
	}
}

func TestThePresentAuthoritysCertificateIsServedThoughAFormerOnesLastsLonger(t *testing.T) {
	t.Parallel()
	w := newWorld(t, acmetest.Config{})
	m := w.machine("relay.test", shared).start()
	m.await("relay.test", nil) // for that name alone
	m.halt()
	w.ca = acmetest.Start(t, acmetest.Config{Internet: w.Internet, Life: time.Hour})
	w.transport, m.config.Directory = w.Transport(w.ca), w.ca.Directory
	w.Point(shared, m.start().at)
	if m.await(shared, nil); m.leaf("relay.test") == nil {
		t.Error("its own name still has the former authority's")
	}
}

func TestTheEndThatIsReportedIsThatOfTheNameWhichLosesItsCertificateFirst(t *testing.T) {
	t.Parallel()
	w := newWorld(t, acmetest.Config{Life: time.Hour})
	m := w.machine("relay.test", shared)
	w.Point(shared, m.start().at)
	both := m.await(shared, nil)
	m.halt()
	w.ca = acmetest.Start(t, acmetest.Config{Internet: w.Internet})
	w.transport, m.config.Directory = w.Transport(w.ca), w.ca.Directory
	m.start().await("relay.test", nil) // the shared name leads to the port that has closed
	if ends, _ := m.Status(); !ends.Equal(both.NotAfter) || m.Lacking(both.NotAfter.Add(time.Minute)) {
		t.Errorf("it reports %v, and the shared name's ends at %v", ends, both.NotAfter)
	}
}
