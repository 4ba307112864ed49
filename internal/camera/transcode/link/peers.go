package link

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/internal/camera/transcode"
)

const (
	// MostPeers addresses are asked for their state.
	MostPeers = 64
	// Names are looked up every lookUpEvery, with so much patience.
	lookUpEvery = 2 * time.Second
)

// Peers are the gateways that may transcode for this one. A nil Peers has none.
type Peers struct {
	// Names are each HOST:PORT. Every address of a host is a peer.
	Names []string
	// ID and Zone are this gateway's, as in its State.
	ID    func() string
	Zone  string
	Trust *Trust
	Log   *slog.Logger
	// Dial and LookUp, if set, stand in for the network.
	Dial   Dialer
	LookUp func(ctx context.Context, host string) ([]string, error)

	web *http.Client

	mu    sync.Mutex
	peers map[string]*peer // by address
}

// CheckNames says what is wrong with a Peers' Names.
func CheckNames(names []string) error {
	if len(names) > MostPeers {
		return fmt.Errorf("give at most %d", MostPeers)
	}
	for _, name := range names {
		host, port, _ := net.SplitHostPort(name)
		if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 || host == "" {
			return fmt.Errorf("%q is not HOST:PORT; give another gateway's name and the port of its --transcode-listen, as in gateway-2:7935", name)
		}
	}
	return nil
}

// Run follows the peers until ctx ends.
func (p *Peers) Run(ctx context.Context) {
	if p.Dial == nil {
		p.Dial, p.LookUp = (&net.Dialer{Timeout: askWithin}).DialContext, net.DefaultResolver.LookupHost
	}
	p.web = &http.Client{
		Transport:     &http.Transport{DialTLSContext: p.Trust.secured(p.Dial), IdleConnTimeout: 5 * time.Second, MaxResponseHeaderBytes: 8 << 10},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	defer p.web.CloseIdleConnections()
	var following sync.WaitGroup
	defer following.Wait()
	found := make([][]string, len(p.Names))
	complain := rate.Sometimes{Interval: time.Minute}
	for tick := time.Tick(lookUpEvery); ; {
		p.lookUp(ctx, found, &complain)
		for _, added := range p.keep(ctx, slices.Concat(found...), &complain) {
			following.Go(added.follow)
		}
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
	}
}

// lookUp keeps the addresses that a name had, if it cannot be looked up now.
func (p *Peers) lookUp(ctx context.Context, found [][]string, complain *rate.Sometimes) {
	ctx, stop := context.WithTimeout(ctx, lookUpEvery)
	defer stop()
	var looking sync.WaitGroup
	defer looking.Wait()
	for i, name := range p.Names {
		looking.Go(func() {
			host, port, _ := net.SplitHostPort(name)
			hosts, err := p.LookUp(ctx, host)
			if err != nil {
				complain.Do(func() { p.Log.Warn("a name in --transcode-peers cannot be looked up", "why", err) })
				return
			}
			found[i] = nil
			for _, host := range hosts {
				found[i] = append(found[i], net.JoinHostPort(host, port))
			}
		})
	}
}

// keep makes those addresses the peers, and returns the new ones. Jobs go on at one that is no longer named.
func (p *Peers) keep(ctx context.Context, addresses []string, complain *rate.Sometimes) (added []*peer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.peers == nil {
		p.peers = map[string]*peer{}
	}
	maps.DeleteFunc(p.peers, func(address string, old *peer) bool {
		gone := !slices.Contains(addresses, address)
		if gone {
			old.forget()
		}
		return gone
	})
	for _, address := range addresses {
		if p.peers[address] != nil {
			continue
		}
		if len(p.peers) == MostPeers {
			complain.Do(func() {
				p.Log.Warn("--transcode-peers has too many addresses, and the rest are not used", "used", MostPeers)
			})
			break
		}
		next := &peer{peers: p, address: address, askNow: make(chan struct{}, 1)}
		next.life, next.forget = context.WithCancel(ctx)
		p.peers[address], added = next, append(added, next)
	}
	return added
}

// Helper is a transcode.Pool's. It counts those cores against the helper until that has said its room again, so that cameras spread out.
func (p *Peers) Helper(cores float64, not transcode.Transcoder) transcode.Transcoder {
	p.mu.Lock()
	defer p.mu.Unlock()
	best := p.best(not, roomOf)
	if best == nil || best.state.Room < cores {
		return nil
	}
	best.state.Room -= cores
	return best
}

// Standby is a transcode.Pool's.
func (p *Peers) Standby(cores, decoding float64, not transcode.Transcoder) transcode.Transcoder {
	p.mu.Lock()
	defer p.mu.Unlock()
	best := p.best(not, func(s State) float64 { return min(s.Spare-decoding, s.Room-cores) })
	if best == nil || best.state.Room < cores || best.state.Spare < decoding {
		return nil
	}
	best.state.Spare -= decoding
	return best
}

func roomOf(s State) float64 { return s.Room }

// best returns the one that has the most of something, and takes work. It needs the lock.
func (p *Peers) best(not transcode.Transcoder, measure func(State) float64) (best *peer) {
	other, _ := not.(*peer)
	now := time.Now()
	for _, address := range slices.Sorted(maps.Keys(p.peers)) {
		each := p.peers[address]
		allowed := each.takesWork(now) && (other == nil || each.state.ID != other.state.ID)
		if allowed && (best == nil || measure(each.state) > measure(best.state)) {
			best = each
		}
	}
	return best
}

// MostRoom returns the most cores that one helper has.
func (p *Peers) MostRoom() float64 {
	if p == nil {
		return 0
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if best := p.best(nil, roomOf); best != nil {
		return best.state.Room
	}
	return 0
}

// Holds is a transcode.Pool's.
func (p *Peers) Holds(helper transcode.Transcoder, cores float64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	state := helper.(*peer).said
	return state.Room >= cores && state.Spare >= 0
}

// Blame is a transcode.Pool's.
func (p *Peers) Blame(helper transcode.Transcoder) {
	p.mu.Lock()
	defer p.mu.Unlock()
	helper.(*peer).blame(time.Now())
}

// Count returns how many addresses have a gateway that takes work if it has room, and how many are failing. This gateway's own are neither.
// Peers that include it are the whole site's gateways, so those of other zones are then no mistake.
func (p *Peers) Count() (working, failing int) {
	if p == nil {
		return 0, 0
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	wholeSite := slices.ContainsFunc(slices.Collect(maps.Values(p.peers)), func(each *peer) bool { return each.fault == errItself })
	for _, each := range p.peers {
		switch {
		case each.takesWork(now):
			working++
		case wholeSite && errors.Is(each.fault, errZone):
		case each.fault != nil && each.fault != errItself, now.Before(each.blamedUntil):
			failing++
		}
	}
	return working, failing
}
