//go:build unix

package pipe

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func named(t *testing.T) (*Pipe, *os.File) {
	name := filepath.Join(t.TempDir(), "pipe")
	testkit.Must(0, syscall.Mkfifo(name, 0o600))
	p := testkit.Must(Open(name))
	writer := testkit.Must(os.OpenFile(name, os.O_WRONLY, 0))
	t.Cleanup(func() { p.Close(); writer.Close() })
	return p, writer
}

func TestWhatWasPeekedAtIsReadAndAWriterOutlivesAReader(t *testing.T) {
	p, writer := named(t)
	testkit.Must(writer.WriteString("one "))
	if got := string(p.Peek(2)); got != "on" {
		t.Errorf("it begins with %q", got)
	}
	p.Reader().Close()
	testkit.Must(writer.WriteString("two"))
	writer.Close()
	if got := string(testkit.Must(io.ReadAll(p.Reader()))); got != "one two" {
		t.Errorf("it has %q", got)
	}
}

func TestADrainedReaderEndsThoughItsWriterGoesOn(t *testing.T) {
	p, writer := named(t)
	testkit.Must(writer.WriteString("held"))
	go func() {
		for _, err := writer.WriteString("."); err == nil; _, err = writer.WriteString(".") {
			time.Sleep(look / 10)
		}
	}()
	r := p.Reader()
	r.Drain()
	if got := string(testkit.Must(io.ReadAll(io.LimitReader(r, 200)))); len(got) < 4 || len(got) == 200 {
		t.Errorf("it reads %q", got)
	}
}

func TestAReaderEndsOnceAnotherPipeHasTheNameAndItsOwnIsEmpty(t *testing.T) {
	p, writer := named(t)
	testkit.Must(writer.WriteString("last"))
	testkit.Must(0, errors.Join(os.Remove(writer.Name()), syscall.Mkfifo(writer.Name(), 0o600)))
	if got := string(testkit.Must(io.ReadAll(p.Reader()))); got != "last" || !p.Stale() {
		t.Errorf("it has %q, and is stale: %v", got, p.Stale())
	}
}
