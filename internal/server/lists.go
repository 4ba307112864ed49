package server

import (
	"cmp"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay"
)

// cameras lists what a token may watch. A fleet's whole list would crowd the
// video off a thin link, so a page asks for the first few that match a search,
// and by name for those that it is showing.
func (s *Server) cameras(w http.ResponseWriter, r *http.Request) *problem {
	pass, no := s.door.check(r)
	if no != nil {
		return no
	}
	asked := time.Now()
	catalogue, err := s.catalogue.take(s)
	if err != nil {
		return stuck
	}
	catalogue = s.upstream.addTo(seenBy(pass, catalogue))
	query, answer := r.URL.Query(), map[string]any{"complete": catalogue.Complete()}
	limit, noLimit := strconv.Atoi(query.Get("limit"))
	if noLimit != nil {
		limit = math.MaxInt
	}
	find := strings.ToLower(query.Get("find"))
	listings, more := catalogue.Page(query.Get("after"), max(limit, 0), func(name string) bool {
		return strings.Contains(strings.ToLower(name), find) && pass.MayWatch(name)
	})
	if more && len(listings) > 0 {
		answer["next"] = listings[len(listings)-1].Name
	}
	if also := slices.Sorted(slices.Values(query["also"])); len(also) > 0 {
		named, _ := catalogue.Page("", len(also), func(name string) bool {
			_, found := slices.BinarySearch(also, name)
			return found && pass.MayWatch(name)
		})
		listings = append(listings, named...)
		slices.SortFunc(listings, func(a, b relay.Listing) int { return cmp.Compare(a.Name, b.Name) })
		listings = slices.CompactFunc(listings, func(a, b relay.Listing) bool { return a.Name == b.Name })
	}
	s.crowd.queueList(r.Context(), len(listings))
	if s.config.nameless() {
		for i := range listings {
			listings[i].Relays = []session.Address{calledAs(r)}
		}
	}
	answer["cameras"], answer["age_ms"] = listings, (catalogue.Age + s.catalogue.goodFor + time.Since(asked)).Milliseconds()
	if catalogue.Partial {
		answer["knows_all"] = false
	}
	if catalogue.Removed > 0 {
		answer["removed"] = catalogue.Removed
	}
	if s.recordings != nil {
		answer["recordings"] = true
	}
	if s.upstream != nil {
		answer["upstream"] = s.upstream.Upstream
	}
	if s.config.MaxDelay > 0 {
		answer["max_delay_ms"] = s.config.MaxDelay.Milliseconds()
	}
	var allowed []bool
	for _, name := range query["also"] {
		allowed = append(allowed, pass.MayWatch(name))
	}
	if slices.Contains(allowed, false) {
		answer["also_allowed"] = allowed
	}
	if len(pass.Watch) == 0 {
		answer["may_watch"] = false
	}
	if len(catalogue.Unreached) > 0 {
		answer["unreached"] = catalogue.Unreached
	}
	reply(w, http.StatusOK, s.withPlainHTTP(answer))
	return nil
}

// relays lists the cluster's relays to whoever has a token. Those that are gone are among them, since they may be back.
func (s *Server) relays(w http.ResponseWriter, r *http.Request) *problem {
	if _, no := s.door.check(r); no != nil {
		return no
	}
	relays, err := s.roll.take(s)
	if err != nil {
		return stuck
	}
	if s.config.nameless() {
		relays = []session.Address{calledAs(r)}
	}
	reply(w, http.StatusOK, s.withPlainHTTP(map[string]any{"relays": relays}))
	return nil
}

// calledAs returns the address at which a client found this relay.
func calledAs(r *http.Request) session.Address {
	if r.TLS != nil || r.Header.Get("X-Forwarded-Proto") == "https" {
		return session.Address("https://" + r.Host)
	}
	return session.Address("http://" + r.Host)
}
