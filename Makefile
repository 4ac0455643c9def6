GO ?= go
BUILD = CGO_ENABLED=0 $(GO) build -trimpath -buildvcs=false -ldflags "$(shell sh release/version.sh ldflags)"

SEEDS ?= 0:10000
RUNS ?= 20
FUZZTIME ?= 20s

.PHONY: build faults demo test race interop lint sim chaos blackbox promises soak model planted fuzz clean

build: ## bin/drover and bin/drover-lab, both static
	$(BUILD) -o bin/ ./cmd/...

faults: ## bin/drover-faults, whose disk and clock the lab can break
	$(BUILD) -tags faults -o bin/drover-faults ./cmd/drover

.PHONY: release
release: ## binaries, Debian packages, an OCI image and their checksums, in out/release
	release/build.sh

.PHONY: roll upgrade-test
upgrade-test: ## roll from the previous release, or the commit FROM, back, forward again, and finalize, with faults and without
	release/previous.sh $(FROM)
	$(GO) test ./test/runbooks -count=1 -v -timeout 30m -run '^TestUpgradeFromThePreviousRelease' -upgrade.from=$(CURDIR)/bin/drover-previous -roll.args='$(ARGS)' \
		-roll.nodes=$(or $(NODES),6) -roll.queues=$(or $(QUEUES),600) -roll.rate=$(or $(RATE),2000) -roll.stall=$(or $(STALL),500ms) -roll.limit=$(or $(LIMIT),60s)
	$(GO) test ./test/release -count=1 -run DataDirector

roll: ## upgrade a cluster under load and go back; clients of other nodes may not wait over 500 ms
	$(GO) test ./test/runbooks -count=1 -v -run '^TestUpgrade$$/^forward' -roll.stall=500ms -roll.nodes=$(or $(NODES),6) -roll.queues=$(or $(QUEUES),600) -roll.rate=$(or $(RATE),2000)

.PHONY: waiting
waiting: ## ten million delayed messages through a drain and a kill; it takes nine minutes, and 6 GB of disk
	$(GO) test ./interop -count=1 -v -timeout 30m -run '^TestWaitingMessages' -waiting.messages=$(or $(MESSAGES),10000000) -waiting.least=180s -waiting.spread=240s -waiting.late=1s

demo: build ## retire a rack under load, with a node dead
	bin/drover-lab demo

# PKGS and RUN choose tests, as in `make test PKGS=./interop RUN=Drain`. CONTRIBUTING.md describes the suites.
RUNNER = CGO_ENABLED=0 $(GO) run -trimpath ./test/runner -run '$(value RUN)'

test: ## everything that needs only Go; SUITES=all is what CI runs
	$(RUNNER) -suites $(or $(SUITES),plain) $(RUNNER_FLAGS) $(PKGS)

race: ## the quick tests under the race detector, which needs a C compiler
	$(RUNNER) -suites race $(PKGS)

interop: ## other people's clients; needs Python, Node, Java, Maven, micromamba, Debian's rabbitmq-server and chromium
	interop/install.sh
	interop/install-mqtt.sh
	test/deploy/chart/install.sh
	$(RUNNER) -suites tagged $(PKGS)

.PHONY: lint-go lint-scripts
lint: lint-go lint-scripts

# These are the flags of `make build`, so that nothing is compiled twice.
lint-go: export CGO_ENABLED = 0
lint-go: export GOFLAGS += -trimpath
lint-go:
	@test -z "$$(gofmt -l cmd compare internal interop release test)" || { gofmt -l cmd compare internal interop release test; echo "run gofmt -w on these"; exit 1; }
	$(GO) vet ./...
	$(GO) vet -tags faults ./internal/server/node
	$(GO) vet -tags interop ./interop/...
	$(GO) run honnef.co/go/tools/cmd/staticcheck@v0.8.2 ./...
	$(GO) mod tidy -diff

lint-scripts: ## ruff, mypy, ESLint, TypeScript's checker and ShellCheck; needs Python and Node
	.ci/lint/run

sim: ## the simulator: one seed with SEED=n, or a range with SEEDS=from:to; STORM=Ambush aims its faults, STORM=PartialPartitions times clients
	$(GO) test ./test/sim -count=1 -timeout 0 -run '^Test$(or $(STORM),Seeds)$$' $(if $(SEED),-v -seed=$(SEED),-seeds=$(SEEDS))

chaos: build faults ## faults and hostile clients on real processes, from SEED on
	bin/drover-lab chaos --seed $(or $(SEED),1) --runs $(RUNS)
	bin/drover-lab chaos --seed $(or $(SEED),1) --runs $(RUNS) --faults partial # no nack, and no wait over 2 s
	bin/drover-lab chaos --seed $(or $(SEED),1) --runs $(RUNS) --faults hung-disk,dead-disk,slow-syncs,hung-reads,hung-system-disk,stalls,stutter
	bin/drover-lab chaos --seed $(or $(SEED),1) --runs $(RUNS) --faults starved,full-link,rotten-inodes,failing-files,no-inodes
	bin/drover-lab chaos --seed 10 --runs 6 --parallel 6 --duration 30s --faults stalled-disk,partition,pause # once failed
	bin/drover-lab chaos --seed 4058 # once failed
	bin/drover-lab abuse # every attack that once worked, at full size
	bin/drover-lab abuse --seed $(or $(SEED),1) --runs $(RUNS)

blackbox: build faults ## the independent check's scenes for past failures, restarts, waits and old disks
	release/previous.sh
	for set in regressions restarts waits rollbacks mistakes fills strains anchors features releases; do $(GO) run ./test/blackbox --set $$set --parallel 8 --seed $(or $(SEED),1) || exit 1; done

promises: build ## every promise, on real processes that fail under load; needs root, and what test/promises/PROMISES.md lists
	test/promises/check-promises bin/drover $(or $(SEED),1) --out out/promises-$(or $(SEED),1); defaults=$$?; \
	test/promises/check-promises bin/drover $(or $(SEED),1) --name-anchors --out out/promises-$(or $(SEED),1)-anchors && exit $$defaults

soak: build faults ## two hours, half of it without restarts
	bin/drover-lab chaos --soak --duration 1h --seed $(or $(SEED),1) $(SOAK)
	bin/drover-lab chaos --soak --duration 1h --seed $(or $(SEED),1) $(SOAK) --faults pause,partition,one-way,link,stalled-disk,slow-disk,clock

model: ## search every scene of test/model, and find each rule's counter-example anew; needs 8 GB
	$(GO) test ./test/model -count=1 -timeout 0 -v -all -walks 50000

planted: ## plant each bug of test/planted, and see the suite catch it
	$(GO) test ./test/planted -count=1 -timeout 30m -v -run '^TestEveryBugIsCaught$$' -plant

fuzz: ## every fuzz target, for FUZZTIME each
	@grep -rHo --include='*_test.go' '^func Fuzz[A-Za-z0-9]*' internal | while IFS=: read -r file func; do \
		$(GO) test ./$$(dirname $$file) -run '^$$' -fuzz "^$${func#func }\$$" -fuzztime $(FUZZTIME) || exit 1; \
	done

clean:
	rm -rf bin out
