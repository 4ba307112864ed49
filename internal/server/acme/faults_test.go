//go:build unix

package acme

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/server/acme/acmetest"
)

func TestARestartNeedsNoAuthority(t *testing.T) {
	t.Parallel()
	w := newWorld(t, acmetest.Config{})
	m := w.machine("relay.test").start()
	first := m.await("relay.test", nil)
	for _, fault := range []func(){func() {}, func() { w.ca.Process.Signal(syscall.SIGSTOP) }, func() { w.ca.Process.Kill() }} {
		m.halt()
		fault()
		if !m.start().leaf("relay.test").Equal(first) || m.Lacking(time.Now()) || m.failing() {
			t.Fatal("it did not start with its certificate")
		}
	}
	if issued := w.ca.Count(acmetest.Issued); issued != 1 {
		t.Errorf("%d certificates were issued", issued)
	}
	if mode := testkit.Must(os.Stat(m.file())).Mode(); mode != 0o600 {
		t.Errorf("the key's mode is %v", mode)
	}
}

func TestACertificateIsServedToItsEndWhileTheAuthorityIsDown(t *testing.T) {
	t.Parallel()
	w := newWorld(t, acmetest.Config{Life: 5 * time.Second})
	m := w.machine("relay.test").start()
	held := func() *certificate { return m.best("relay.test") }
	eventually(t, "a certificate", func() bool { return held() != nil })
	w.down.Store(true)
	m.halt()
	last := held()
	m.start()
	eventually(t, "it has ended, and the machine says so", func() bool {
		now := time.Now()
		if !held().pair.Leaf.Equal(last.pair.Leaf) || m.Lacking(now) != now.After(last.ends()) {
			t.Fatalf("%v before its end, lacking is %v", last.ends().Sub(now), m.Lacking(now))
		}
		return m.Lacking(now) && m.failing()
	})
	w.down.Store(false)
	m.await("relay.test", last.pair.Leaf)
}

func TestADamagedOrLostFileIsReplaced(t *testing.T) {
	t.Parallel()
	w := newWorld(t, acmetest.Config{})
	m := w.machine("relay.test").start()
	leaf := m.await("relay.test", nil)
	m.halt()
	whole := testkit.Must(os.ReadFile(m.file()))
	for i := range whole {
		flipped := bytes.Clone(whole)
		flipped[i] ^= 1
		for _, damaged := range [][]byte{whole[:i], flipped} {
			if _, err := parseCertificate(damaged); err == nil {
				t.Fatalf("damage at byte %d was not found", i)
			}
		}
	}

	m.write(whole[:bytes.LastIndex(whole, []byte("-----BEGIN"))]) // a chain that parses, and that no client would take
	leaf = m.start().await("relay.test", leaf)
	for _, fault := range []func(){func() { os.RemoveAll(m.dir) }, func() { m.write(whole) }, func() { m.write(nil) }} { // the second is an old backup
		eventually(t, "it is saved", func() bool {
			onDisk, _ := os.ReadFile(m.file())
			return bytes.Equal(onDisk, m.best("relay.test").file)
		})
		fault()
		m.halt()
		if !m.start().leaf("relay.test").Equal(leaf) {
			t.Fatal("what it had in memory was not saved again")
		}
	}
}

func TestADiskThatFailsOrHangsCostsNoCertificate(t *testing.T) {
	t.Parallel()
	w := newWorld(t, acmetest.Config{})
	full := w.machine("full.test")
	if err := os.MkdirAll(filepath.Join(full.file()+".new", "in the way"), 0o700); err != nil {
		t.Fatal(err)
	}
	leaf := full.start().await("full.test", nil)
	eventually(t, "it says that it cannot save", full.unsaved.Load)
	os.RemoveAll(full.file() + ".new")
	full.halt()
	if !full.start().leaf("full.test").Equal(leaf) {
		t.Error("it was not saved once the disk was back")
	}

	hung := w.machine("hung.test")
	os.MkdirAll(hung.dir, 0o700)
	if err := syscall.Mkfifo(hung.file(), 0o600); err != nil {
		t.Fatal(err)
	}
	hung.start().await("hung.test", nil)
	testkit.Must(os.OpenFile(hung.file(), os.O_WRONLY, 0)).Close()
}
