package demo

import (
	"embed"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/steadycast/steadycast/web"
)

//go:embed page
var page embed.FS

// state is what the page polls for. It comes straight from the demo, so the
// page works while the network is down and the relays are dead.
type state struct {
	Network setting       `json:"network"`
	Relays  []relayState  `json:"relays"`
	Cameras []cameraState `json:"cameras"`
}

type relayState struct {
	URL       string    `json:"url"`
	Door      string    `json:"door"`
	Condition condition `json:"condition"`
}

type cameraState struct {
	Name    string `json:"name"`
	Relay   string `json:"relay"`
	Standby string `json:"standby"`
}

func (d *demo) handler() http.Handler {
	mux := http.NewServeMux()
	// The relays' own pages are served from here, so that their pictures cross the network too.
	pages := web.Handler()
	mux.Handle("GET /static/", pages)
	mux.Handle("GET /cluster", pages)
	mux.HandleFunc("GET /wall", func(w http.ResponseWriter, r *http.Request) {
		r.URL.Path = "/"
		pages.ServeHTTP(w, r)
	})
	mux.HandleFunc("GET /static/{version}/player/aliases.js", d.serveAliases)
	mux.HandleFunc("GET /api/", d.askRelay)
	mux.HandleFunc("DELETE /api/relay", d.askRelay)

	mux.Handle("GET /page/", http.FileServerFS(page))
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) { http.ServeFileFS(w, r, page, "page/demo.html") })
	mux.HandleFunc("GET /state", d.serveState)
	mux.HandleFunc("PUT /network", d.chooseNetwork)
	mux.HandleFunc("POST /relays/{index}/kill", d.inflict(killed))
	mux.HandleFunc("POST /relays/{index}/pause", d.inflict(paused))
	mux.HandleFunc("POST /relays/{index}/upgrade", d.inflict(upgrading))
	return http.NewCrossOriginProtection().Handler(mux)
}

func (d *demo) serveState(w http.ResponseWriter, _ *http.Request) {
	s := state{Network: d.network.current()}
	for i, r := range d.relays {
		s.Relays = append(s.Relays, relayState{r.url, d.doors[i], r.condition.Load().(condition)})
	}
	for i, camera := range d.cameras {
		stats := camera.Stats()
		s.Cameras = append(s.Cameras, cameraState{cameraNames[i], stats.Relay, stats.Standby})
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(s) // it fails only if the page has gone
}

func (d *demo) serveAliases(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "text/javascript")
	fmt.Fprint(w, "export default [")
	for i, r := range d.relays {
		fmt.Fprintf(w, "[%q, %q],", r.url, d.doors[i])
	}
	fmt.Fprintln(w, "];")
}

// askRelay sends a request to any relay that is running. Only the inspector's
// crosses the network: the operator is not in the van.
func (d *demo) askRelay(w http.ResponseWriter, r *http.Request) {
	i := max(0, slices.IndexFunc(d.relays, func(r *relay) bool { return r.condition.Load() == running }))
	if r.URL.Path == "/api/cameras" {
		http.Redirect(w, r, d.doors[i]+r.URL.RequestURI(), http.StatusTemporaryRedirect)
		return
	}
	relay := &url.URL{Scheme: "http", Host: strings.TrimPrefix(d.relays[i].url, "http://")}
	httputil.NewSingleHostReverseProxy(relay).ServeHTTP(w, r)
}

func (d *demo) chooseNetwork(w http.ResponseWriter, r *http.Request) {
	var s setting
	err := json.NewDecoder(http.MaxBytesReader(w, r.Body, 1024)).Decode(&s)
	if err == nil {
		err = d.network.choose(s)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
	}
}

func (d *demo) inflict(fault condition) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		i, err := strconv.Atoi(r.PathValue("index"))
		if err != nil || i < 0 || i >= len(d.relays) {
			http.Error(w, "there is no such relay", http.StatusNotFound)
		} else if !d.relays[i].suffer(fault) {
			http.Error(w, "that relay is down already", http.StatusConflict)
		}
	}
}
