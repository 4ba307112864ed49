# make test is all that CI runs. Each of its parts can be run alone.
.PHONY: check same release test test-rest tools lint test-units test-player test-sim test-real-time test-floods test-recovery test-survey survey-limits

# These packages run on the real clock, so they run one at a time, and not
# beside anything that would starve them.
REAL_TIME := ./client/... ./cmd/... ./internal/camera/... ./internal/server/... ./internal/transport/... ./lab/bench/... ./lab/link/... ./lab/drill/... ./web/...
# Whole scenarios in virtual time take ten times as long under the race
# detector, so it sees only the short ones.
SIM := ./lab/sim/...
UNITS = $(filter-out $(shell go list $(REAL_TIME) $(SIM)),$(shell go list ./...))

# The longest scenario takes minutes on one core. A large machine has room to
# run the other tests meanwhile; a small one does one thing at a time.
LANES := $(shell [ "$$(nproc 2>/dev/null || sysctl -n hw.ncpu)" -ge 16 ] && echo 2 || echo 1)

test:
	@$(MAKE) -j1 tools lint
	@$(MAKE) -j$(LANES) --keep-going test-rest test-sim
	@$(MAKE) test-survey

test-rest:
	@MAKEFLAGS= $(MAKE) --keep-going test-units test-player test-real-time

# For every day: what runs in virtual time, but for whole scenarios, and with no race detector.
check:
	go vet ./...
	go test -short $(UNITS) $(SIM)

# Shows that the working tree's reports equal those of the commit BASE. It leaves out scenarios
# of more than LARGEST viewer-seconds, or none with LARGEST=0, and those that need a trace.
BASE := main
LARGEST := 2000
SCENARIOS = $(filter-out %/harrowgate.yaml,$(shell grep -rL 'trace:' --include='*.yaml' scenarios lab/sim/testdata))
same:
	@scripts/same $(BASE) $(LARGEST) $(SCENARIOS)

tools:
	@scripts/install-tools

lint:
	@test -z "$$(gofmt -l .)" || { echo "Run gofmt -w on:"; gofmt -l .; exit 1; }
	go vet ./...
	GOOS=darwin go vet ./...
	go tool staticcheck ./...

test-units:
	@go test -race $(UNITS)

test-player:
	node --test --test-reporter=dot web/test/*.test.js

test-sim:
	nice go test -race -short -timeout 30m $(SIM)
	nice go test -timeout 60m $(SIM)

test-real-time:
	export STEADYCAST_UNJUDGED=$$(mktemp); trap 'cat $$STEADYCAST_UNJUDGED; rm $$STEADYCAST_UNJUDGED' EXIT; \
		go test -race -count 1 -p 1 -timeout 20m $(REAL_TIME)

# The floods at full length, in which a bystander must get 98% of its frames. They
# need four idle cores, so make test runs them briefly and judges by counts.
test-floods:
	STEADYCAST_FLOODS=1 go test -count 1 -parallel 1 -v ./internal/server -run 'Dear|Boasts|LiesAboutJitter|FetchingTheModule|TrickleOfJunk|FloodOfSTUN'

# Bad spells that make test does not try, at a quarter of a second each. Some are known to fail.
SPELLS := 2001-4000
test-recovery:
	STEADYCAST_SPELLS=$(SPELLS) go test -count 1 -timeout 0 ./lab/sim -run TestEverythingComesBackAfterABadSpell

# The gate of many seeds takes every core, so it runs by itself. After a gain,
# make survey-limits tightens it.
GATE := nice go run ./cmd/steadycast survey --seeds 1-10 --limits scenarios/survey.limits
test-survey:
	$(GATE)

survey-limits:
	$(GATE) --tighten

# Static binaries in dist/, each packed with the licence and deploy/. Its files are
# named, since whoever has tried compose.yaml has a signing key beside them.
DEPLOY := $(addprefix deploy/,Dockerfile Dockerfile.dockerignore alerts.yaml alerts_test.yaml compose.yaml dashboard.json steadycast-camera@.service steadycast.service steadycast.yaml)
PLATFORMS := linux-amd64 linux-arm64 darwin-amd64 darwin-arm64
release:
	go test ./web/module/build
	rm -rf dist && mkdir dist
	for platform in $(PLATFORMS); do \
		CGO_ENABLED=0 GOOS=$${platform%-*} GOARCH=$${platform#*-} go build -trimpath -ldflags=-s -o dist/steadycast ./cmd/steadycast && \
		tar -czf dist/steadycast-$$platform.tar.gz LICENSE $(DEPLOY) -C dist steadycast || exit; \
	done
	cd dist && rm steadycast && shasum -a 256 *.tar.gz > SHA256SUMS
