// Package web is the browser's side of Steadycast, embedded in the binary: the
// inspector's page at /, the operator's at /cluster, and the player that a
// firm's own portal can import from /static/player.js.
//
// The files are plain ES modules, served as they are written.
package web

import (
	"embed"
	"net/http"
)

//go:embed static
var files embed.FS

// Handler serves the pages and their files. None holds a secret: the pages
// take a token from their address and show only what the API gives them for it.
func Handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /{$}", page("static/index.html"))
	mux.Handle("GET /cluster", page("static/cluster.html"))
	mux.Handle("GET /static/", http.FileServerFS(files))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*") // modules are fetched with CORS
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Referrer-Policy", "no-referrer") // an address may hold a token
		mux.ServeHTTP(w, r)
	})
}

func page(name string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.ServeFileFS(w, r, files, name)
	})
}
