# make test is all that CI runs. Each of its parts can be run alone.
.PHONY: check same release player-package test test-virtual-time tools lint test-units test-player test-sim test-sim-longest test-sim-widest test-sim-others test-sim-race test-drills test-real-time test-floods test-peak test-collapse test-long test-fleet test-recovery test-survey survey-limits

# These packages run on the real clock, so nothing may run beside them. The longest come first.
REAL_TIME = $(filter-out %/camera/age %/camera/container %/camera/verify,$(shell go list ./web ./internal/camera ./internal/server ./cmd/... ./client/... \
	./web/... ./internal/camera/... ./internal/server/... ./internal/transport/... ./lab/bench/... ./lab/link/... ./deploy))
SIM := ./lab/sim/...
# A drill is a whole cluster of processes with its clients, or several browsers, which is more than a lane carries.
DRILLS := ./lab/drill/...
UNITS = $(filter-out $(shell go list $(REAL_TIME) $(DRILLS) $(SIM)),$(shell go list ./...))

# A hypervisor takes time from a machine whose cores are all busy. So the tests on the real clock run first, with
# nothing beside them, and a large machine keeps some cores idle. Those in virtual time then have all of it.
CORES := $(shell scripts/cores | wc -l)
ifeq ($(shell [ $(CORES) -ge 16 ] && echo large),large)
AT_ONCE := 7
first_cores = taskset -c $(shell scripts/cores | head -n $$(($(CORES) * $(1))) | paste -sd,)
DRILL_CORES := $(call first_cores,15 / 32)
LANE_CORES := $(call first_cores,3 / 4)
endif

test:
	@$(MAKE) -j1 tools lint
	@$(MAKE) -j1 --keep-going test-drills test-player test-real-time test-virtual-time

test-virtual-time:
	@$(MAKE) -j$(or $(AT_ONCE),1) --keep-going test-units test-sim test-survey

# For every day: what runs in virtual time, but for whole scenarios, and with no race detector.
check:
	go vet ./...
	go test -short $(UNITS) $(SIM)

# Shows that the working tree's reports equal those of the commit BASE. It leaves out scenarios
# of more than LARGEST viewer-seconds, or none with LARGEST=0, and those that need a trace.
BASE := main
LARGEST := 2000
SCENARIOS = $(filter-out %/harrowgate.yaml %/fleet-zone-dark.yaml %/hot-5000-zone.yaml,$(shell grep -rL 'trace:' --include='*.yaml' scenarios lab/sim/testdata))
same:
	@scripts/same $(BASE) $(LARGEST) $(SCENARIOS)

tools:
	@scripts/install-tools

node_modules: package-lock.json
	npm ci --ignore-scripts && touch $@

lint: node_modules
	@! gofmt -l . | grep -v ^node_modules/ || { echo "Run gofmt -w on those."; exit 1; }
	scripts/lint-js
	go vet ./...
	GOOS=darwin go vet ./...
	GOOS=windows go build -o /dev/null ./cmd/steadycast
	go tool staticcheck ./...

# The recorder's slowest tests compute in virtual time, so they run with the units and take up no lane.
CLOCKLESS := ^Test(ACameraWithFastTimestampsHasItsPosts|AnOddTimestampMovesNoFrameForLong|AnyArrivalsGiveFramesTimesInOrder|ASourcesClockMayDrift|EachFrameThatArrivesIsInAClipAtItsTrueTime|FramesWithNoTimestampsHaveTheirTimes|NoFrameIsDatedLongAfterItArrived|NothingFalseIsSaidOf|TimestampsThatRunFastStayInOneTake)

test-units:
	@go test -race -timeout 30m $(UNITS)
	@go test -race -timeout 30m ./internal/camera/archiver -run '$(CLOCKLESS)'

test-player:
	node --test --test-reporter=dot web/test/*.test.js

# These take one core each and would end last, so the others give way to them.
LONGEST := TestThePromisesHoldInTheScenarios/^(office|stampede)
# These have many cases each, and are over half of the work, so they may use all the cores.
WIDEST := TestThePromisesHold(InTheScenarios|WhereABug)|TestAWebSocketNearAnEdgeIsBack|TestNobodyInACrowdWithNoAddressTakesTooMuchOnAnySeed
test-sim: test-sim-longest test-sim-widest test-sim-others test-sim-race

test-sim-longest:
	GOGC=400 go test -timeout 3h $(SIM) -run '$(LONGEST)'

test-sim-widest:
	GOGC=400 nice -n 19 go test -timeout 3h $(SIM) -run '$(WIDEST)' -skip '$(LONGEST)'

test-sim-others:
	scripts/test-sim -timeout 60m -skip '$(WIDEST)'

# A simulation of under 400 clients runs on one goroutine. So the race detector, under which it takes ten times
# as long, sees those that ask for several workers or loops, and those of faults, which share packages' variables side by side.
test-sim-race:
	GOGC=400 go test -race -short -timeout 30m $(SIM) -run 'OnAnyNumberOfCores|OnSeveralLoops|EveryLoop|WhileRelaysFail'

test-drills:
	@$(DRILL_CORES) scripts/test-real-time --alone $(DRILLS)

test-real-time:
	@SKIP='$(CLOCKLESS)' $(LANE_CORES) scripts/test-real-time $(REAL_TIME)

# The floods at full length, in which a bystander must get 98% of its frames. They
# need four idle cores, so make test runs them briefly and judges by counts.
test-floods:
	STEADYCAST_FLOODS=1 go test -count 1 -parallel 1 -v ./internal/server -run 'Dear|Boasts|LiesAboutJitter|FetchingTheModule|TrickleOfJunk|FloodOfSTUN'
	STEADYCAST_FLOODS=1 go test -count 1 -v ./lab/bench -run StormThatComesAllAtOnce

# A zone lost at peak, on real processes: see docs/reference/lab.md. It needs root and six idle cores, and takes 45 s for each fault and seed.
FAULTS := kill pause cut
SEEDS := 1
LOAD := 0.5
test-peak:
	@dir=$$(mktemp -d) && trap 'rm -r $$dir' EXIT && go build -o $$dir ./cmd/steadycast ./lab/peak && status=0 && \
	for seed in $(SEEDS); do for fault in $(FAULTS); do \
		echo "$$fault, seed $$seed"; $$dir/peak --binary $(or $(BINARY),$$dir/steadycast) --fault $$fault --seed $$seed --load $(LOAD) || status=1; \
	done; done; exit $$status

# Two real relays among 157 mocks, robbed of time. It needs root and ten idle cores.
test-collapse:
	@dir=$$(mktemp -d) && trap 'rm -r $$dir' EXIT && go build -o $$dir ./cmd/steadycast ./lab/robbery && \
	$$dir/robbery --binary $(or $(BINARY),$$dir/steadycast) $(FLAGS)

# The scenarios that are too large for make test, or need the traces that docs/reference/scenarios.md names. They take an hour of CPU.
TRACES := mahimahi/traces
test-long:
	STEADYCAST_TRACES=$(abspath $(TRACES)) go test -count 1 -timeout 0 -parallel 4 ./lab/sim -run 'InTheLongScenarios|TwoModemsThatFadeTogether|OfSixteenOnRecordedLTE'

# The whole fleet, in one region and in three. They take about five and nine hours of CPU, and the first 12 GiB.
test-fleet:
	STEADYCAST_FLEET=1 go test -count 1 -timeout 0 ./lab/sim -run ForTheWholeFleet

# Bad spells that make test does not try, at a quarter of a second each. Some are known to fail.
SPELLS := 2001-4000
test-recovery:
	STEADYCAST_SPELLS=$(SPELLS) go test -count 1 -timeout 0 ./lab/sim -run TestEverythingComesBackAfterABadSpell

# The gate of many seeds. After a gain, make survey-limits tightens it.
GATE := nice go run ./cmd/steadycast survey --seeds 1-10 --limits scenarios/survey.limits
SHIPPED_GATE := nice go run ./cmd/steadycast survey shipped-links shipped-faults shipped-cameras --seeds 1-10 --limits scenarios/shipped.limits
test-survey:
	$(GATE)
	$(SHIPPED_GATE)

survey-limits:
	$(GATE) --tighten
	$(SHIPPED_GATE) --tighten

# Static binaries in dist/, each packed with the licence, the guides, all that they link to, and deploy/. That one's files are
# named, since whoever has tried compose.yaml has a signing key beside them.
DEPLOY := $(addprefix deploy/,Dockerfile Dockerfile.dockerignore alerts.yaml alerts_test.yaml cloud-init.yaml compose.yaml dashboard.json steadycast-camera@.service steadycast-gateway.service steadycast.service steadycast.yaml \
	$(addprefix chart/,Chart.yaml values.schema.json values.yaml) $(addprefix chart/templates/,NOTES.txt _gateway.tpl _helpers.tpl _settings.tpl checks.yaml gateways.yaml relays.yaml transcoders.yaml))
GUIDES := README.md CHANGELOG.md $(wildcard docs/*.md docs/*.yaml docs/*/*)
LINKED = $(filter-out LICENSE $(GUIDES) deploy deploy/%,$(shell scripts/linked-files $(filter %.md,$(GUIDES))))
PLATFORMS := linux-amd64 linux-arm64 darwin-amd64 darwin-arm64 windows-amd64
release:
	go test ./web/module/build
	rm -rf dist && mkdir dist
	for platform in $(PLATFORMS); do \
		case $$platform in windows-*) exe=.exe;; *) exe=;; esac; \
		CGO_ENABLED=0 GOOS=$${platform%-*} GOARCH=$${platform#*-} go build -trimpath -ldflags=-s -o dist/steadycast$$exe ./cmd/steadycast && \
		tar -czf dist/steadycast-$$platform.tar.gz LICENSE $(GUIDES) $(LINKED) $(DEPLOY) -C dist steadycast$$exe || exit; \
	done
	cd dist && rm -f steadycast steadycast.exe && shasum -a 256 *.tar.gz > SHA256SUMS

# The player as an npm tarball in dist/. make release empties that, so run it first.
player-package: node_modules
	scripts/pack-player dist
