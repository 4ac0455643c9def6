GO ?= go
BUILD = CGO_ENABLED=0 $(GO) build -trimpath

SEEDS ?= 0:10000
RUNS ?= 20
FUZZTIME ?= 20s

.PHONY: build faults demo test race interop lint sim chaos blackbox soak model planted fuzz clean

build: ## bin/drover and bin/drover-lab, both static
	$(BUILD) -o bin/ ./cmd/...

faults: ## bin/drover-faults, whose disk and clock the lab can break
	$(BUILD) -tags faults -o bin/drover-faults ./cmd/drover

demo: build ## retire a rack under load, with a node dead
	bin/drover-lab demo

test: ## everything that needs only Go
	$(GO) test -timeout 30m ./...

race: ## the quick tests under the race detector, which needs a C compiler
	$(GO) test -race -short -timeout 30m ./...

interop: ## other people's clients; needs Python, Node, Java, Maven, and the ports of `drover dev`
	interop/install.sh
	$(GO) test -tags interop -count=1 -parallel 3 -timeout 20m -run 'OwnSuite|Applications' -v ./interop

lint:
	@test -z "$$(gofmt -l .)" || { gofmt -l .; echo "run gofmt -w ."; exit 1; }
	$(GO) vet ./...
	$(GO) vet -tags faults ./internal/server/node
	$(GO) vet -tags interop ./interop
	$(GO) run honnef.co/go/tools/cmd/staticcheck@v0.8.2 ./...
	$(GO) mod tidy -diff

sim: ## the simulator: one seed with SEED=n, or a range with SEEDS=from:to; STORM=Ambush aims its faults, STORM=PartialPartitions times clients
	$(GO) test ./test/sim -count=1 -timeout 0 -run '^Test$(or $(STORM),Seeds)$$' $(if $(SEED),-v -seed=$(SEED),-seeds=$(SEEDS))

chaos: build faults ## faults and hostile clients on real processes, from SEED on
	bin/drover-lab chaos --seed $(or $(SEED),1) --runs $(RUNS)
	bin/drover-lab chaos --seed $(or $(SEED),1) --runs $(RUNS) --faults partial # no nack, and no wait over 2 s
	bin/drover-lab chaos --seed 10 --runs 6 --parallel 6 --duration 30s --faults stalled-disk,partition,pause # once failed
	bin/drover-lab chaos --seed 4058 # once failed
	bin/drover-lab abuse # every attack that once worked, at full size
	bin/drover-lab abuse --seed $(or $(SEED),1) --runs $(RUNS)

blackbox: build faults ## the independent check's scenes for past failures, restarts, waits and old disks
	for set in regressions restarts waits rollbacks; do $(GO) run ./test/blackbox --set $$set --parallel 8 --seed $(or $(SEED),1) || exit 1; done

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
