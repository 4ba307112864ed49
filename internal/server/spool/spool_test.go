package spool

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
)

func TestAStalledReaderCostsLinesThatAreCountedAndNoWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, out := io.Pipe()
		w := New(out, func(dropped int) { fmt.Fprintf(out, "%d dropped\n", dropped) })
		fmt.Fprintln(w, "first")
		synctest.Wait()
		line := strings.Repeat("x", 1023) + "\n"
		for range room/len(line) + 7 {
			io.WriteString(w, line)
		}
		w.Close()
		var got bytes.Buffer
		go func() { <-w.done; out.Close() }()
		io.Copy(&got, reader)
		if want := "first\n" + strings.Repeat(line, room/len(line)) + "7 dropped\n"; got.String() != want {
			t.Errorf("got %d bytes that end %q, want %d", got.Len(), got.Bytes()[got.Len()-10:], len(want))
		}
	})
}
