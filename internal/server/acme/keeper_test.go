package acme

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server/acme/acmetest"
)

func TestMachinesThatShareANameAnswerEachOthersChallenges(t *testing.T) {
	t.Parallel()
	w := newWorld(t, acmetest.Config{})
	var machines []*machine
	var ports []string
	for i := range 6 {
		names := []string{fmt.Sprintf("relay-%d.test", i), shared}
		machines = append(machines, w.machine(names[i%2:]...).start()) // every other has only the shared name
		ports = append(ports, machines[i].at)
		w.Point(shared, ports...)
	}
	for _, m := range machines {
		m.await(shared, nil)
		m.await(m.config.Names[0], nil)
	}
	stranger := w.machine("stranger.test", shared) // to which the shared name never leads
	stranger.start().await(shared, nil)
	if failed := w.ca.Count(acmetest.Failed); failed > 0 {
		t.Errorf("%d challenges failed", failed)
	}
}

func TestASharedNameThatLeadsNowhereCostsNoOwnNameAndNoFailedChallenge(t *testing.T) {
	t.Parallel()
	w := newWorld(t, acmetest.Config{})
	m := w.machine("relay.test", shared).start()
	m.await("relay.test", nil)
	if m.Lacking(time.Now()) || !m.failing() || m.leaf(shared) != nil {
		t.Errorf("with only its own name, lacking is %v, and failing %v", m.Lacking(time.Now()), m.failing())
	}
	w.Point(shared, m.at) // as a balancer does once the machine is ready
	m.await(shared, nil)
	eventually(t, "it is well", func() bool { return !m.failing() })
	if issued, failed := w.ca.Count(acmetest.Issued), w.ca.Count(acmetest.Failed); issued != 2 || failed != 0 {
		t.Errorf("%d certificates were issued, and %d challenges failed", issued, failed)
	}
}

func TestNoChallengeIsAskedForWhileOneMachineBehindANameIsDown(t *testing.T) {
	t.Parallel()
	w := newWorld(t, acmetest.Config{})
	up := w.machine("up.test").start()
	up.await("up.test", nil)
	w.Point(shared, up.at, up.at, "127.0.0.1:1")
	m := w.machine("relay.test", shared).start()
	m.await("relay.test", nil)
	w.Point(shared, up.at, m.at)
	if m.await(shared, nil); w.ca.Count(acmetest.Failed) > 0 {
		t.Error("a challenge failed")
	}
}

func TestAMachineWithAnotherSecretCannotProveAName(t *testing.T) {
	t.Parallel()
	w := newWorld(t, acmetest.Config{})
	w.machine("relay.test").start().await("relay.test", nil)
	other := newAuthority(w.machine().config, token.NewSecret())
	if err := other.rehearse(t.Context(), []string{"relay.test"}); err == nil {
		t.Error("its rehearsal passed")
	}
	if _, err := other.order(t.Context(), []string{"relay.test"}, nil); kindOf(err) != counted {
		t.Errorf("its order ended with %v", err)
	}
}

func TestAChangeOfNamesSecretOrAuthorityIsFollowed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, acmetest.Config{})
	m := w.machine("relay.test").start()
	first := m.await("relay.test", nil)
	m.halt()

	w.secret, m.config.Names = token.NewSecret(), []string{"relay.test", shared}
	if !m.start().leaf("relay.test").Equal(first) {
		t.Error("the old certificate is not used meanwhile")
	}
	w.Point(shared, m.at)
	m.await(shared, nil)
	m.halt()

	w.ca = acmetest.Start(t, acmetest.Config{Internet: w.Internet, Bindings: map[string]string{"firm": "c2VjcmV0LXNlY3JldC1zZWNyZXQtc2VjcmV0LXNlY3JldA"}})
	m.config.Directory, m.config.Binding, m.config.Email = w.ca.Directory, "firm:c2VjcmV0LXNlY3JldC1zZWNyZXQtc2VjcmV0LXNlY3JldA==", "ops@example.com"
	w.Point(shared, m.start().at)
	m.await(shared, nil)
}

func TestACertificateIsRenewedEarlyIfTheAuthorityAdvisesIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, acmetest.Config{})
	m := w.machine("relay.test").start()
	first := m.await("relay.test", nil)
	m.halt()
	yesterday := testkit.Must(newCertificate(testkit.Must(os.ReadFile(m.file())), time.Now().Add(-24*time.Hour), w.ca.Directory))
	m.write(yesterday.file)
	w.ca.AdviseRenewal(first)
	m.start().await("relay.test", first)
	if w.ca.Count(acmetest.Replaced) != 1 {
		t.Error("the order did not say what it replaces")
	}
}

func TestWaitsKeepWithinAnAuthoritysLimits(t *testing.T) {
	for _, tc := range []struct {
		rule                string
		ordered             func(*pacing, time.Time) bool
		leastADay, mostHour int
	}{
		{"challenges fail", func(p *pacing, now time.Time) bool { p.failed(now, counted); return true }, 48, 7},
		{"the name does not answer here", (*pacing).orderBlind, 48, 5},
		{"the authority refuses", func(p *pacing, now time.Time) bool { p.failed(now, refused); return true }, 48, 15},
		{"the authority is down", func(p *pacing, now time.Time) bool { p.failed(now, unanswered); return true }, 1440, 126},
	} {
		var p pacing
		began, hour, day := time.Unix(1e9, 0), 0, 0
		for now := began; now.Sub(began) < 24*time.Hour; now = p.next {
			if !tc.ordered(&p, now) {
				continue
			}
			if day++; now.Sub(began) < time.Hour {
				hour++
			}
		}
		if hour > tc.mostHour || day < tc.leastADay {
			t.Errorf("when %s, there are %d orders in the first hour, and %d in the day", tc.rule, hour, day)
		}
	}
}
