package web

import (
	"bytes"
	"compress/gzip"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/andybalholm/brotli"
)

const modulePath = "static/player/viewer.wasm"

// encodings returns the module by its Content-Encoding. Browsers ask for Brotli only over HTTPS.
var encodings = sync.OnceValue(func() map[string][]byte {
	packed, _ := files.ReadFile(modulePath + ".br") // it is embedded, and a test reads it
	plain, _ := io.ReadAll(brotli.NewReader(bytes.NewReader(packed)))
	return map[string][]byte{"br": packed, "gzip": zip(plain), "": plain}
})

func zip(plain []byte) []byte {
	var zipped bytes.Buffer
	w := gzip.NewWriter(&zipped)
	w.Write(plain) // a Buffer takes all
	w.Close()
	return zipped.Bytes()
}

// downloadLimit lets the module cross the thinnest link that could carry video, which the server's usual limit would not.
const downloadLimit = 2 * time.Minute

func serveModule(w http.ResponseWriter, r *http.Request) {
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
	header.Set("Decoded-Length", strconv.Itoa(len(encodings()[""])))
	header.Set("Access-Control-Expose-Headers", "Decoded-Length")
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(encodings()[encoding]))
}
