// Package web is the browser's side of Steadycast, embedded in the binary: the
// inspector's pages at / and /recordings, the operator's at /cluster, and the player that a
// firm's own portal can import from /static/player.js.
//
// The scripts are plain ES modules, and need no build step. What the player
// decides is Go, in a WebAssembly module that is built ahead and committed.
package web

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tdewolff/minify/v2"
	"github.com/tdewolff/minify/v2/js"
)

//go:generate go run ./module/build static/player/viewer.wasm.br static/player/rest-of-viewer.wasm.br

//go:embed static
var files embed.FS

// version names the files' contents. The pages fetch them from under /static/VERSION/,
// where they never change, so a later visit asks for the page itself at most.
var version = sync.OnceValue(func() string {
	hash := sha256.New()
	_ = fs.WalkDir(files, ".", func(name string, _ fs.DirEntry, _ error) error {
		text, _ := files.ReadFile(name) // a directory has none
		fmt.Fprintln(hash, name, len(text))
		hash.Write(text)
		return nil
	})
	return fmt.Sprintf("v-%.6x", hash.Sum(nil))
})

// zippedText has the scripts and styles by name. Plain, they would add a third of a second to a first visit at 1 Mbps.
var zippedText = sync.OnceValue(func() map[string][]byte {
	zipped := map[string][]byte{}
	firstPage, _ := files.ReadFile("static/index.html")
	_ = fs.WalkDir(files, ".", func(name string, _ fs.DirEntry, _ error) error {
		if text, _ := files.ReadFile(name); strings.HasSuffix(name, ".js") || strings.HasSuffix(name, ".css") {
			early := bytes.Contains(firstPage, []byte(name)) || strings.HasPrefix(name, "static/player/review/")
			if strings.HasSuffix(name, ".js") && early {
				text = minified(text)
			}
			zipped[name] = zip(text)
		}
		return nil
	})
	return zipped
})

// minified is for the scripts that a first picture waits for or shares the link with, and takes off a third of what is sent.
func minified(script []byte) []byte {
	var small bytes.Buffer
	if js.Minify(minify.New(), &small, bytes.NewReader(slices.Clone(script)), nil) != nil {
		return script
	}
	return small.Bytes()
}

// Handler serves the pages and their files. None holds a secret: the pages
// take a token from their address and show only what the API gives them for it.
func Handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /{$}", keptForADay(page("static/index.html")))
	mux.Handle("GET /cluster", page("static/cluster.html"))
	mux.Handle("GET /recordings", page("static/recordings.html"))
	mux.Handle("GET /pilot", page("static/pilot.html"))
	mux.Handle("GET /signin", page("static/signin.html"))
	mux.HandleFunc("GET /static/{file...}", serveFile)
	mux.HandleFunc("GET /static/player.js", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Location", version()+"/player.js") // relative, for a relay under a proxy's path
		w.WriteHeader(http.StatusTemporaryRedirect)
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*") // modules are fetched with CORS
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Referrer-Policy", "no-referrer") // an address may hold a token
		w.Header().Set("Cache-Control", "no-cache")
		if strings.Contains(r.Header.Get("Range"), ",") {
			r.Header.Del("Range") // one header can ask for thousands of parts, and RFC 9110 §14.2 allows the whole instead
		}
		mux.ServeHTTP(w, r)
	})
}

func page(name string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		text, _ := files.ReadFile(name) // it is embedded
		text = bytes.ReplaceAll(text, []byte(`"static/`), []byte(`"static/`+version()+"/"))
		http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(text))
	})
}

// keptForADay saves a join the round trip that asks for the page. After an upgrade a browser may then
// run the last version's player until it reloads, as it would have if the page had been left open.
func keptForADay(page http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// A port of one's own machine is no distance away, and may serve another program in a minute.
		if host := (&url.URL{Host: r.Host}).Hostname(); host != "localhost" && !net.ParseIP(host).IsLoopback() {
			w.Header().Set("Cache-Control", "private, max-age=86400")
		}
		page.ServeHTTP(w, r)
	})
}

// accepts reports whether a request names a content coding, whose case means nothing (RFC 9110 §8.4.1).
func accepts(r *http.Request, coding string) bool {
	return strings.Contains(strings.ToLower(r.Header.Get("Accept-Encoding")), coding)
}

// serveFile refuses another version's file, which a page may ask for during a rolling
// upgrade. Files of two versions do not work together, and the page starts again.
func serveFile(w http.ResponseWriter, r *http.Request) {
	name := r.PathValue("file")
	if asked, rest, ok := strings.Cut(name, "/"); ok && strings.HasPrefix(asked, "v-") {
		if asked != version() {
			w.Header().Set("Cache-Control", "no-store")
			http.Error(w, "this relay has another version of the player; reload the page", http.StatusGone)
			return
		}
		name = rest
		w.Header().Set("Cache-Control", "public, max-age=31536000, immutable")
	}
	w.Header().Set("ETag", `W/"`+version()+`"`)
	w.Header().Set("Vary", "Accept-Encoding")
	name = "static/" + name
	switch zipped := zippedText()[name]; {
	case moduleParts[name] != nil:
		serveModule(w, r, moduleParts[name]())
	case zipped != nil && accepts(r, "gzip"):
		w.Header().Set("Content-Encoding", "gzip")
		http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(zipped))
	default:
		http.ServeFileFS(w, r, files, name)
	}
}
