GO ?= go
VERSION ?= 0.4.0
DIST ?= dist
# The test cache cannot see changes to the binary that the process tests build.
TEST_FLAGS ?= -timeout 30m -count 1

.PHONY: build generate demo test-fast test test-race test-race-simulations test-race-others test-lab bench lint cross-compile release clean

build: generate
	$(GO) build -trimpath -o bin/ ./cmd/pathfrost $(if $(filter linux,$(shell $(GO) env GOOS)),./cmd/pathfrost-lab)

# Builds the WebAssembly relay that bin/pathfrost embeds.
generate:
	$(GO) generate ./...

demo: build
	exec bin/pathfrost demo $(ARGS)

# Leaves out test/, whose tests start whole processes, and the tests that call fulltier.Require.
test-fast:
	$(GO) test -short ./client/... ./mobile/... ./internal/... ./test/architecture

test: generate
	$(GO) test $(TEST_FLAGS) ./...
	$(GO) test -tags portable $(TEST_FLAGS) ./internal/netutil/eventloop ./internal/netutil/splice

# Go 1.26 shares one race context between the threads that run a synctest bubble's timers,
# which can crash the detector. Packages that use synctest therefore get one thread, and
# run as four processes, which divide the tests by their first letter. More than eight tests on
# one thread delay each other beyond the product's timeouts.
list_packages = $$($(GO) list -f '{{.ImportPath}} {{.TestImports}} {{.XTestImports}}' ./client/... ./mobile/... ./internal/... | grep $(1) testing/synctest | cut -d' ' -f1)
run_on_one_thread = printf '%s\n' '-run=^Test[A-D]' '-run=^Test[E-M]' '-run=^TestN' '-skip=^Test[A-N]' | \
	xargs -P 4 -I {} $(GO) test -race -cpu 1 -parallel 8 -p 4 {} $(TEST_FLAGS)
# These take minutes on one thread, so they run beside all the others.
SIMULATION_PACKAGES = ./internal/broker ./internal/cluster/deployment ./internal/transport/session

test-race: generate
	$(MAKE) --jobs 2 --keep-going test-race-simulations test-race-others

test-race-simulations:
	$(run_on_one_thread) $(SIMULATION_PACKAGES)

test-race-others:
	$(GO) test -race $(TEST_FLAGS) $(call list_packages,-v)
	$(run_on_one_thread) $$(echo "$(call list_packages)" | grep -vxF "$$($(GO) list $(SIMULATION_PACKAGES))")

# Runs only the tests under the build tag "lab", two packages at a time: the longest beside light
# ones, then those with browsers. The short ones follow, and keep the browsers apart from test/promises.
lab_test_files = $$(grep -rlE --include='*_test.go' '^//go:build.*\blab\b' .)
FIRST_LAB_PACKAGES = ./internal/lab/command ./internal/lab/brokerload ./internal/lab/scale ./internal/front \
	./internal/transport/carrier/rtc ./test/browser ./test/deployment

test-lab: build
	$(GO) test -tags lab -p 2 $(TEST_FLAGS) -run "^($$(grep -hoP '^func \K(Test|Fuzz)\w+' $(lab_test_files) | paste -sd'|'))\$$" \
		$(FIRST_LAB_PACKAGES) $$(dirname $(lab_test_files) | sort -u)

# Runs every part, also after one has missed a target. That takes most of a day.
# ARGS go to `pathfrost-lab bench`, for example --repeats 1, --parallel 4 or --baseline BINARY.
# TRACE_DIRECTORY holds recorded links, and SNOWFLAKE_DIRECTORY Snowflake's commands.
BENCH_PARTS = bench-transfer bench-client bench-standby bench-tcp bench-fronts bench-matching bench-broker bench-bridge bench-long \
	$(if $(TRACE_DIRECTORY),bench-recorded) $(if $(SNOWFLAKE_DIRECTORY),bench-snowflake)
.PHONY: $(BENCH_PARTS)
list_scenarios = $(wildcard lab/scenarios/bench/$(@:bench-%=%)/*.yaml)

bench: build
	$(MAKE) --keep-going --jobs 1 --old-file build $(BENCH_PARTS)

bench-transfer: build
	bin/pathfrost-lab bench $(ARGS) $(wildcard lab/scenarios/*.yaml lab/scenarios/bench/*.yaml)

bench-client bench-standby bench-tcp bench-fronts bench-matching bench-recorded: build
	bin/pathfrost-lab bench $(ARGS) $(list_scenarios)

bench-long: build
	bin/pathfrost-lab bench --repeats 1 $(ARGS) $(list_scenarios)

# Each of these needs the whole machine, so they run once, one at a time.
bench-broker bench-snowflake: build
	status=0; for file in $(list_scenarios); do \
		bin/pathfrost-lab run $$file --snowflake "$(SNOWFLAKE_DIRECTORY)" --report reports/$$(basename $$file .yaml).json || status=1; \
	done; exit $$status

bench-bridge: build
	bin/pathfrost-lab bridge-load --duration 5s
	bin/pathfrost-lab bridge-load lab/scale/operator-load.yaml --cores 2

web/node_modules: web/package-lock.json
	cd web && npm ci

lint: web/node_modules
	$(GO) vet -tags lab ./...
	GOOS=js GOARCH=wasm $(GO) vet ./cmd/pathfrost-web/... ./internal/relay/wasm/...
	golangci-lint run
	GOOS=js GOARCH=wasm golangci-lint run ./cmd/pathfrost-web/... ./internal/relay/wasm/...
	cd web && npx tsc -p .

cross-compile:
	GOOS=darwin GOARCH=arm64 $(GO) build -trimpath -o /dev/null ./cmd/pathfrost
	GOOS=windows GOARCH=amd64 $(GO) build -trimpath -o /dev/null ./cmd/pathfrost
	GOOS=android GOARCH=arm64 $(GO) build -ldflags=-checklinkname=0 -o /dev/null ./client/... ./mobile ./cmd/pathfrost
	GOOS=darwin GOARCH=arm64 $(GO) vet ./mobile

# LINK, if set, is written into the volunteer site and the extensions, which then also need PAGE_HOSTS.
release: generate
	deploy/release.sh $(VERSION) $(DIST) "$$LINK" "$$PAGE_HOSTS"

clean:
	rm -rf bin dist reports
