package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/session"
	relays "github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/lab/scenario"
)

// onlyByNATS is the test under which newStory's relays have no direct sessions.
const onlyByNATS = "TestStoriesWithoutNATSHoldWithNoDirectSessionEither"

// stageOnlyByNATS skips a story that keeps NATS whole, since it would run nothing new.
func stageOnlyByNATS(t testing.TB, plan *scenario.Scenario) *story {
	takesNATS := slices.ContainsFunc(plan.Faults, func(f scenario.Fault) bool { return f.Do == scenario.ControlDown })
	if !takesNATS && !strings.Contains(t.Name(), "NATS_is_split") {
		t.Skip("it keeps NATS")
	}
	s := stage(plan)
	s.noMesh = true
	for _, r := range s.relays {
		for _, e := range r.ends {
			if e != nil && relays.IsMesh(e.request) {
				e.fail(session.Refusal{})
			}
		}
	}
	return s
}

// Relays then pull from each other and hear no Bus, as during an upgrade.
func TestStoriesWithoutNATSHoldWithNoDirectSessionEither(t *testing.T) {
	wholeScenario(t)
	for name, story := range map[string]func(*testing.T){
		"a later publisher":       TestTheLaterPublisherKeepsTheNameUntilItHasGone,
		"two begin together":      TestOfPublishersThatBeginTogetherOneKeepsTheName,
		"two through a cut":       TestOnePublisherHasTheNameThroughACutAndAfterIt,
		"away for the takeover":   TestAPublisherThatWasAwayForTheTakeoverIsFoundOutWithoutTheBus,
		"begins behind a cut":     TestAPublisherThatBeginsOnACutOffRelayIsShownInTime,
		"NATS is split":           TestAPublisherThatBeginsBeyondASplitOfTheBusHasTheName,
		"begins beyond a split":   TestAPublisherThatBeginsBeyondASplitHasTheName,
		"two through a split":     TestASplitDoesNotGiveTheEarlierPublisherItsNameBack,
		"ranks":                   TestTheHighestRankKeepsTheNameWhileRelaysFail,
		"ranks through a split":   TestTheHigherRankHasTheNameOnBothSidesOfASplit,
		"long away":               TestACameraThatWasLongAwayIsFoundInTimeWithoutTheBus,
		"a stale pull":            TestACameraThatRestartsElsewhereIsNotLostToAStalePull,
		"no offers":               TestACameraLeavesARelayThatTakesNoOffers,
		"cut off from viewers":    TestACameraLeavesARelayThatIsCutOffFromItsViewersAndTheirRelays,
		"viewers who can follow":  TestViewersWhoCanFollowACameraDoNotKeepItFromThoseWhoCannotCome,
		"viewers who cannot":      TestACameraStaysWithViewersWhoCouldNotFollowIt,
		"viewers who do not hear": TestACameraStaysWithViewersWhoDoNotHearTheirStandby,
		"viewers who can come":    TestACameraStaysWhenItsViewersCanComeToIt,
		"a standby comes back":    TestAStandbyComesBackFromBeyondASplitWhenItsCameraHasViewers,
		"a plain player":          TestARelayWhereTheCameraStandsByDoesNotTellAPlainPlayerThatThereIsNone,
		"pleas":                   TestPleasDoNotKeepACameraOnTheMove,
	} {
		t.Run(name, story)
	}
}
