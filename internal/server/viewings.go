package server

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/steadycast/steadycast/internal/base/lookup"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/server/history"
)

const (
	// An answer is made of at most so much history.Weight: about 8 MB of JSON from one relay, and 50 MB from all.
	mostFromOne, mostFromAll = 80_000, 500_000
	// unsampled is the last of the time, of which a relay may have no sample yet.
	unsampled = 1500 * time.Millisecond
)

var tooMuchHistory = refuse(http.StatusUnprocessableEntity, "that is more history than one answer can hold; ask for a shorter time, a name or a camera")

func (s *Server) routeHistory(handle func(string, handler)) {
	handle("GET /api/viewings", s.forOperators(s.viewings))
	handle("GET /api/viewings.csv", s.viewingsAsCSV)
	handle("GET /peer/history", s.forPeers(s.ownHistory))
	handle("GET /peer/history/held", s.forPeers(s.ownHoldings))
	handle("GET /peer/history/changes", s.forPeers(s.ownHistoryChanges))
	handle("GET "+takeHistoryPath, s.taker(s.takeHistory))
}

func (s *Server) viewings(ctx context.Context, parameters url.Values) (any, *problem) {
	answer, no := s.searchHistory(ctx, parameters)
	if no != nil {
		return nil, no
	}
	if id := parameters.Get("id"); id != "" {
		if answer.Viewings, no = s.referredTo(ctx, history.Refer(id), answer); no != nil {
			return nil, no
		}
	} else {
		for i := range answer.Viewings {
			answer.Viewings[i].Periods = nil
		}
	}
	answer.Total = len(answer.Viewings)
	answer.Viewings = answer.Viewings[:min(answer.Total, filterOf(parameters).Limit)]
	return answer, nil
}

// referredTo returns those of an answer's viewings that an ID means. If its moment is beyond the answer's time, a wider search tells.
func (s *Server) referredTo(ctx context.Context, r history.Reference, answer history.Answer) ([]history.Viewing, *problem) {
	candidates := slices.DeleteFunc(answer.Viewings, func(v history.Viewing) bool { return !r.MayBe(v) })
	whole := slices.Clone(candidates)
	if len(candidates) > 0 && !slices.ContainsFunc(candidates, r.Is) && (r.At < answer.From || r.At > answer.To) {
		wider, no := s.searchHistory(ctx, url.Values{
			"name": {candidates[0].Name}, "camera": {candidates[0].Camera},
			"from": {strconv.FormatInt(min(r.At, answer.From), 10)}, "to": {strconv.FormatInt(max(r.At+1, answer.To), 10)},
		})
		if no != nil {
			return nil, no
		}
		whole = wider.Viewings
	}
	return slices.DeleteFunc(candidates, func(v history.Viewing) bool {
		return !slices.ContainsFunc(whole, func(w history.Viewing) bool { return w.From <= v.From && v.To <= w.To && r.Is(w) })
	}), nil
}

func (s *Server) viewingsAsCSV(w http.ResponseWriter, r *http.Request) *problem {
	if no := s.checkOperator(r); no != nil {
		return no
	}
	answer, no := s.searchHistory(r.Context(), r.URL.Query())
	if no != nil {
		return no
	}
	w.Header().Set("Content-Type", "text/csv; charset=utf-8")
	w.Header().Set("Content-Disposition", `attachment; filename="viewings.csv"`)
	answer.WriteCSV(w) // it fails only if the client has gone
	return nil
}

// historyQuery reads what an operator asks for. That is the last hour, unless it says otherwise.
func historyQuery(now time.Time, parameters url.Values) (q history.Query, no *problem) {
	read := func(key string, otherwise int64) int64 {
		text := strings.ReplaceAll(parameters.Get(key), " ", "+") // an offset's sign, as it comes if it was not escaped
		if text == "" {
			return otherwise
		} else if at, err := time.Parse(time.RFC3339, text); err == nil {
			return max(0, at.UnixMilli())
		} else if ms, err := strconv.ParseUint(text, 10, 48); err == nil {
			return int64(ms)
		}
		no = refuse(http.StatusBadRequest, "%s= is no time; write one such as 2027-01-08T10:40:00Z, or Unix milliseconds", key)
		return 0
	}
	q.Name, q.Camera, q.To = parameters.Get("name"), parameters.Get("camera"), read("to", now.UnixMilli())
	if q.From = read("from", max(0, q.To-time.Hour.Milliseconds())); no == nil && q.From > min(q.To, now.UnixMilli()) {
		no = refuse(http.StatusBadRequest, "that time begins after it ends, or has not come yet; it is now %s", now.UTC().Format(time.RFC3339))
	}
	q.To = max(q.From, min(q.To, now.Add(-unsampled).UnixMilli()))
	return q, no
}

// searchHistory asks every relay what it holds, and then fetches each relay's record once: from itself, or else from a copy.
func (s *Server) searchHistory(ctx context.Context, parameters url.Values) (answer history.Answer, no *problem) {
	q, no := historyQuery(time.Now(), parameters)
	if no != nil {
		return answer, no
	}
	camera := lookup.For(q.Camera)
	if q.Name != "" { // that person's other cameras show where each viewing ends
		q.Camera = ""
	}
	ctx, cancel := context.WithTimeout(ctx, 2*requestLimit)
	defer cancel()
	asked := time.Now() // no later than the ages are counted from
	records, err := askBeside(ctx, s, func(r *relay.Relay, now units.Instant) []cluster.Record { return r.Cluster().Records(now) })
	if err != nil {
		return answer, stuck
	}
	removedAt := map[session.Address]int64{}
	for _, r := range records {
		if r.Standing == cluster.Removed {
			removedAt[r.Address] = asked.UnixMilli() - r.AgeMs
		}
	}
	// One that was removed before the time in question had no part in it, on its operator's word.
	removed := slices.DeleteFunc(records, func(r cluster.Record) bool { return removedAt[r.Address] < max(q.From, 1) })
	holdings, fragments, got, edges, knowsAll := s.askForHoldings(ctx)
	select {
	case s.searching <- struct{}{}:
		defer func() { <-s.searching }()
	case <-time.After(requestLimit / 2):
		return answer, refuse(http.StatusServiceUnavailable, "this relay is busy with another search of the history; try again")
	}
	var (
		mu       sync.Mutex
		parts    []history.Part
		weight   int
		fetching errgroup.Group
	)
	fetching.SetLimit(4)
	plan := history.Plan(holdings, fragments, q.Interval)
	for _, f := range plan {
		fetching.Go(func() error {
			found, answered := s.fetchHistory(ctx, f, q)
			mu.Lock()
			defer mu.Unlock()
			if weight += history.Weight(found.Parts); found.TooMany || weight > mostFromAll {
				no = tooMuchHistory
				cancel()
			} else if parts = append(parts, found.Parts...); answered {
				got.Add(f.Of, found.Held)
			} else {
				answer.Caveats = append(answer.Caveats, fmt.Sprintf("%s has a record of %s, but stopped answering", f.Holder, f.Of))
				got.Add(f.Of, holdings[f.Holder][f.Of]) // which is thereby told of
			}
			return nil
		})
	}
	if fetching.Wait(); no != nil {
		return answer, no
	}
	answer.Interval = q.Interval
	answer.Gaps = history.UntilRemoval(got.Gaps(q.Interval, func(relay session.Address) bool { return holdings[relay] != nil }), removedAt)
	answer.Caveats = append(s.historyCaveats(got, removed, edges, knowsAll), answer.Caveats...)
	answer.Complete = len(answer.Gaps)+len(answer.Caveats) == 0
	parts = append(parts, s.partsAtOtherAddresses(ctx, plan, q, parts)...)
	viewings := history.Viewings(parts, q.Interval, answer.Doubted())
	if elsewhere := s.partsOnOtherCameras(ctx, plan, q.Camera, viewings); len(elsewhere) > 0 {
		viewings = history.Viewings(append(parts, elsewhere...), q.Interval, answer.Doubted())
	}
	answer.Viewings = slices.DeleteFunc(viewings, func(v history.Viewing) bool { return !camera.In(v.Camera) })
	answer.NameSilentRelays()
	return answer, nil
}

// historyCaveats tells of the relays that an answer has no Gaps for, since they are not among those that it speaks of.
func (s *Server) historyCaveats(spokenOf history.Holdings, removed []cluster.Record, edges, knowsAll bool) []string {
	caveats := []string{}
	for _, r := range removed {
		if _, named := spokenOf[r.Address]; !named {
			caveats = append(caveats, fmt.Sprintf("no record of %s, which has since been removed", r.Address))
		}
	}
	if edges {
		caveats = append(caveats, history.EdgesLeftOut)
	}
	if !knowsAll {
		caveats = append(caveats, "the relay that was asked may not know all the others")
	}
	return caveats
}

// held is what a relay has of the history, under the name that it gives itself.
type held struct {
	Relay     session.Address  `json:"relay"`
	Zone      string           `json:"zone,omitempty"`
	Holdings  history.Holdings `json:"holdings"`
	Fragments history.Holdings `json:"fragments,omitempty"`
	Edges     bool             `json:"edges,omitempty"` // it knows of some
	Leaving   bool             `json:"leaving,omitempty"`
	Hears     int              `json:"hears,omitempty"` // as in an overview.Report
}

// askWhatIsHeld returns the answers of some peers, by their own names, and those that gave none.
func (s *Server) askWhatIsHeld(ctx context.Context, peers []session.Address) (answers map[session.Address]held, silent []session.Address) {
	answers = map[session.Address]held{}
	var mu sync.Mutex
	eachAtOnce(peers, func(_ int, peer session.Address) {
		answer := held{Relay: peer}
		no := s.askPeer(ctx, peer, "/peer/history/held", url.Values{"asker": {string(s.addrs.URL)}}, &answer)
		mu.Lock()
		defer mu.Unlock()
		if no != nil {
			silent = append(silent, peer)
		} else if answer.Relay != s.addrs.URL {
			answers[answer.Relay] = answer
		}
	})
	return answers, silent
}

// askForHoldings returns those of each relay that answers and its Fragments, empty ones that name every member, and whether there are edges, and no other members.
func (s *Server) askForHoldings(ctx context.Context) (holdings, fragments map[session.Address]history.Holdings, members history.Holdings, edges, knowsAll bool) {
	answers, silent := s.askWhatIsHeld(ctx, s.knownAddresses())
	answers[s.addrs.URL] = s.ownHeld()
	holdings, fragments, members = map[session.Address]history.Holdings{}, map[session.Address]history.Holdings{}, history.Holdings{}
	for relay, h := range answers {
		holdings[relay], fragments[relay], members[relay], edges = h.Holdings, h.Fragments, nil, edges || h.Edges
	}
	for _, relay := range silent {
		members[relay] = nil
	}
	knowsAll = s.sample.Load().snapshot.KnowsAll
	running := s.sample.Load().mayBeRunning(slices.Collect(maps.Keys(members)))
	for _, h := range answers {
		knowsAll = knowsAll && h.Hears <= running
	}
	return holdings, fragments, members, edges, knowsAll
}

func (s *Server) knownAddresses() []session.Address { return addressesOf(s.knownPeers()) }

func addressesOf(peers []relay.Load) (addresses []session.Address) {
	for _, peer := range peers {
		addresses = append(addresses, peer.Address)
	}
	return addresses
}

func (s *Server) ownHeld() held {
	return held{s.addrs.URL, s.config.Zone, s.history.Holdings(), s.history.Fragments(), len(s.sample.Load().edges)+len(s.sample.Load().snapshot.Edges) > 0, s.leaving.Load(), 0}
}

func (s *Server) ownHoldings(_ context.Context, parameters url.Values) (any, *problem) {
	own := s.ownHeld()
	own.Hears = s.sample.Load().hears(parameters)
	return own, nil
}

func (s *Server) fetchHistory(ctx context.Context, f history.Fetch, q history.Query) (found history.Found, answered bool) {
	if q.Interval = f.Interval; f.Holder == s.addrs.URL {
		return s.history.Find(f.Of, q, mostFromOne), true
	}
	if s.fetchFromPeer(ctx, f.Holder, "/peer/history", url.Values{
		"of": {string(f.Of)}, "name": {q.Name}, "camera": {q.Camera}, "player": q.Players,
		"from": {strconv.FormatInt(q.From, 10)}, "to": {strconv.FormatInt(q.To, 10)},
	}, &found) != nil {
		return history.Found{}, false
	}
	return found, true
}

func (s *Server) ownHistory(_ context.Context, parameters url.Values) (any, *problem) {
	q := history.Query{Name: parameters.Get("name"), Camera: parameters.Get("camera"), Players: slices.Sorted(slices.Values(parameters["player"]))}
	q.From, q.To = int64(unsigned(parameters, "from")), int64(unsigned(parameters, "to"))
	return s.history.Find(session.Address(parameters.Get("of")), q, mostFromOne), nil
}
