package web

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"io"
	"mime"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/andybalholm/brotli"
)

// moduleParts has what a first picture needs of the module, and the rest, by their paths.
var moduleParts = map[string]func() map[string][]byte{
	"static/player/viewer.wasm":         encodingsOf("static/player/viewer.wasm.br"),
	"static/player/rest-of-viewer.wasm": encodingsOf("static/player/rest-of-viewer.wasm.br"),
}

// encodingsOf gives a part by its Content-Encoding. Browsers ask for Brotli only over HTTPS.
func encodingsOf(name string) func() map[string][]byte {
	return sync.OnceValue(func() map[string][]byte {
		packed, _ := files.ReadFile(name) // it is embedded, and a test reads it
		plain, _ := io.ReadAll(brotli.NewReader(bytes.NewReader(packed)))
		return map[string][]byte{"br": packed, "gzip": zip(plain), "": plain}
	})
}

func zip(plain []byte) []byte {
	var zipped bytes.Buffer
	w := gzip.NewWriter(&zipped)
	w.Write(plain) // a Buffer takes all
	w.Close()
	return zipped.Bytes()
}

// downloadLimit lets the module cross the thinnest link that could carry video, which the server's usual limit would not.
const downloadLimit = 2 * time.Minute

func serveModule(w http.ResponseWriter, r *http.Request, encodings map[string][]byte) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(downloadLimit)) // not every server has one
	header, encoding := w.Header(), ""
	for _, name := range [...]string{"gzip", "br"} {
		if accepts(r, name) {
			encoding = name
			header.Set("Content-Encoding", name)
		}
	}
	header.Set("Content-Type", "application/wasm")
	// A page sees the bytes after they are decoded, and needs their number to show progress.
	header.Set("Decoded-Length", strconv.Itoa(len(encodings[""])))
	header.Set("Access-Control-Expose-Headers", "Decoded-Length")
	if spread := askedSpread(r); spread > 0 {
		header.Set("X-Accel-Buffering", "no") // or nginx would gather it into bursts
		w = trickle{w, r.Context(), spread / time.Duration(1+len(encodings[encoding])/trickleStep)}
	}
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(encodings[encoding]))
}

// askedSpread returns over how long a page wants a file, which would otherwise fill a thin link's queue and stop its picture.
// It says so in Accept, since another address would be cached apart, and another header would cost a preflight.
func askedSpread(r *http.Request) time.Duration {
	const longest = 30_000
	_, parameters, _ := mime.ParseMediaType(r.Header.Get("Accept"))
	ms, _ := strconv.Atoi(parameters["spread-ms"])
	return time.Duration(min(max(ms, 0), longest)) * time.Millisecond
}

// trickleStep is about two packets.
const trickleStep = 2400

// trickle pauses after each step that it writes.
type trickle struct {
	http.ResponseWriter
	request context.Context
	pause   time.Duration
}

func (t trickle) Write(b []byte) (written int, err error) {
	for step := range slices.Chunk(b, trickleStep) {
		n, err := t.ResponseWriter.Write(step)
		written += n
		if err := cmp.Or(err, http.NewResponseController(t.ResponseWriter).Flush(), t.request.Err()); err != nil {
			return written, err
		}
		time.Sleep(t.pause)
	}
	return written, nil
}
