# The front door: each target installs the Debian packages that it lacks, builds, and runs.
# CMake does the real work. docs/development.md describes the targets.

JOBS ?= $(shell nproc)
# The build whose tests run, when one stage is named by itself.
BUILD ?= build
# For one test that is bound by the CPU. It only has to end a hang, so few cores get longer.
TIMEOUT_S ?= $(shell echo $$(( $(JOBS) < 16 ? 7200 : 1800 )))
PYTHON := /usr/bin/python3
# A failed check of a pointer traps, and AddressSanitizer prints the stack. A report would take the
# address of every temporary, which doubles the time of the tests (journal/ci-speed.md).
SANITIZERS := -fsanitize=address,undefined -fno-sanitize-recover=all -fno-omit-frame-pointer \
	-fsanitize-trap=null,alignment,object-size,pointer-overflow
CLANG := CC=clang CXX=clang++
C_FAMILY := -name '*.cpp' -o -name '*.h' -o -name '*.c'

# packages/build-x86_64.txt and its like add to a list on that kind of machine.
need = @tools/install-packages \
	$(foreach list,$(1),packages/$(list).txt $(wildcard packages/$(list)-$(shell uname -m).txt))
sources = $(shell find $(wildcard src include meet examples tests tools bench models) $(1))
release = cmake -B build -G Ninja -DCMAKE_BUILD_TYPE=Release \
	-DCMAKE_INTERPROCEDURAL_OPTIMIZATION=ON --log-level=WARNING
benchmark = PYTHONPATH=tools $(PYTHON) -m bench.$(1) $(ARGS)

compile = cmake --build $(1) --parallel $(JOBS) $(2) -- -k 0
ctest = ctest --test-dir $(1) --output-on-failure --no-tests=error --no-label-summary
pytest = LANTERNHALL_BUILD=$(1) $(PYTHON) -m pytest --quiet --continue-on-collection-errors
export ASAN_OPTIONS = handle_sigill=1
export LSAN_OPTIONS = suppressions=$(CURDIR)/tests/known-leaks.txt:print_suppressions=0

.PHONY: all meet dev everything sanitized fuzzers demo format dist deb clean
.PHONY: test sanitize fuzz lint soak stages quick lint-format lint-python lint-cpp
.PHONY: virtual-time-tests cpu-bound-tests real-time-tests lengthy-tests process-tests fuzz-runs
.PHONY: bench bench-sim bench-agreement bench-etcd bench-relays bench-janus bench-leaf bench-wake-ups
.PHONY: bench-gallery bench-roofline bench-phases
.PHONY: bench-swarm bench-swarm-scenarios bench-sweep bench-compare
.PHONY: bench-meet outside planted-bugs long-search fresh-seeds fuzz-search fuzz-corpus
.NOTPARALLEL:
.DEFAULT_GOAL := all

# A part with a toolchain of its own has a file in make/. It adds what the tests of real
# processes need to PROGRAMS, and its other targets that a change must pass to CHECKS.
include $(wildcard make/*.mk)

all:
	$(call need,build)
	$(release) -DLANTERNHALL_TESTS=OFF
	cmake --build build --parallel $(JOBS)

meet: page
	$(call need,build)
	$(release) -DLANTERNHALL_TESTS=OFF -DLANTERNHALL_MEET=ON
	cmake --build build --parallel $(JOBS)

everything:
	$(call need,build test)
	$(release) -DLANTERNHALL_TESTS=ON -DLANTERNHALL_MEET=ON
	$(call compile,build)

# Builds TARGETS, or everything, in build-dev: the quickest build to make.
dev:
	$(call need,build test dev)
	$(CLANG) cmake -B build-dev -G Ninja -DCMAKE_BUILD_TYPE=Dev -DLANTERNHALL_MEET=ON --log-level=WARNING
	cmake --build build-dev --parallel $(JOBS) --target $(or $(TARGETS),all)

demo: all
	build/lanternhall demo

# Goals that are named together run together, so that no core waits for the end of a stage.
goals = $(filter test sanitize fuzz lint soak,$(MAKECMDGOALS))
test sanitize fuzz lint soak: stages
	@:

stages:
	$(call need,build test $(filter sanitize lint,$(goals:fuzz=sanitize)))
	@$(PYTHON) tools/stages.py $(goals) --programs $(PROGRAMS) --checks $(CHECKS)

quick: dev lint-format
	$(call ctest,build-dev) --parallel $(JOBS) --timeout 120 --label-exclude 'slow|real-time' \
		--progress $(if $(ONLY),--tests-regex '$(ONLY)')
	$(call pytest,build-dev) tests/layout

sanitized:
	$(call need,build test sanitize)
	$(CLANG) LDFLAGS="-shared-libsan -Wl,-rpath,$$(clang -print-runtime-dir)" \
	cmake -B build-sanitize -G Ninja -DCMAKE_BUILD_TYPE=Sanitize --log-level=WARNING \
		-DCMAKE_CXX_FLAGS_SANITIZE="-O1 -g1 -D_GLIBCXX_ASSERTIONS $(SANITIZERS)" \
		-DCMAKE_C_FLAGS_SANITIZE="-O1 -g1 $(SANITIZERS)" -DLANTERNHALL_MEET=ON
	$(call compile,build-sanitize)

# LEAVE_OUT names a label of cmake/slow_tests.cmake.
virtual-time-tests:
	$(call ctest,$(BUILD)) --parallel $(JOBS) --timeout $(TIMEOUT_S) \
		--label-exclude 'real-time$(if $(LEAVE_OUT),|$(LEAVE_OUT))'

cpu-bound-tests:
	$(call pytest,$(BUILD)) -m cpu_bound --numprocesses $(JOBS) --timeout $(TIMEOUT_S)

# These take a minute on one core, so they run beside the tests of real processes.
LENGTHY_TESTS := Library.ABacklogThatEndedOneRun

# Half the cores, since the other build's tests may have the rest. The builds' gigabytes go to disk
# first, or a test's sync would wait behind them.
real-time-tests:
	@sync --file-system .
	$(call ctest,$(BUILD)) --parallel $$(( ($(JOBS) + 1) / 2 )) --timeout 300 --label-regex real-time \
		--exclude-regex '$(LENGTHY_TESTS)'

lengthy-tests:
	$(call ctest,$(BUILD)) --timeout 300 --tests-regex '$(LENGTHY_TESTS)'

process-tests:
	$(call pytest,$(BUILD)) -m 'not cpu_bound' --numprocesses $(JOBS) --cores $(JOBS) \
		--durations 10 $(ARGS)

outside: everything page
	$(PYTHON) -m tests.outside --jobs $$(( $(JOBS) / 3 + 1 )) $(ARGS)

planted-bugs:
	$(call need,build test)
	$(PYTHON) -m tests.planted --jobs $(JOBS) $(ARGS)

# Each run takes another seed, unless SEED names one.
SEED := $(shell shuf --input-range 1000-999999999 --head-count 1)
SEARCH_CALLS ?= 40000
long-search: everything
	build/lanternhall search --seed $(SEED) --calls $(SEARCH_CALLS) --threads $(JOBS)

SEEDS_EACH ?= 5000
fresh-seeds: everything
	FIRST_SEED=$(SEED) SEEDS=$(SEEDS_EACH) $(call ctest,build) --parallel $(JOBS) --timeout 7200 \
		--tests-regex '^Random'

fuzzers:
	$(call need,build test sanitize)
	$(CLANG) cmake -B build-fuzz -G Ninja -DCMAKE_BUILD_TYPE=Fuzz --log-level=WARNING \
		-DCMAKE_CXX_FLAGS_FUZZ="-O1 -g1 -D_GLIBCXX_ASSERTIONS $(SANITIZERS) -fsanitize=fuzzer-no-link"
	$(call compile,build-fuzz,--target fuzzers)

# tests/fuzz/run.py describes these three actions. ONLY picks targets by name.
fuzzing = $(call ctest,build-fuzz/tests/fuzz) --parallel $(JOBS) --timeout $(2) \
	--tests-regex '^$(1)[.]$(ONLY)'
fuzz-runs:
	$(call fuzzing,replay,$(TIMEOUT_S))

FUZZ_SECONDS ?= 600
fuzz-search: fuzzers
	FUZZ_SECONDS=$(FUZZ_SECONDS) $(call fuzzing,search,$$(( $(FUZZ_SECONDS) + $(TIMEOUT_S) )))

fuzz-corpus: fuzzers
	$(call fuzzing,keep,$(TIMEOUT_S))

lint-format:
	$(call need,lint)
	@clang-format --dry-run --Werror $(call sources,$(C_FAMILY))

lint-python:
	$(call need,test lint)
	$(PYTHON) -m flake8
	$(PYTHON) -m mypy

# clang-tidy gets its own configuration, because clang knows neither GCC's link-time options nor its
# precompiled headers. FILES names the sources to check, if not all.
clang_headers = -isystem$$(llvm-config --includedir)
lint-cpp: build-lint/tidy_scope.so
	$(call need,build test lint)
	cmake -B build-lint -G Ninja -DLANTERNHALL_MEET=ON -DCMAKE_DISABLE_PRECOMPILE_HEADERS=ON \
		--log-level=WARNING
	@found=$$(clang-tidy --quiet --load=$< tests/lint/planted.cxx -- -std=c++20); \
	for check in $$(sed -n 's|.*// finds ||p' tests/lint/planted.cxx); do \
		echo "$$found" | grep -qF "[$$check" || { echo "clang-tidy missed a planted $$check"; exit 1; }; \
	done
	@echo clang-tidy
	@$(PYTHON) tools/tidy.py --jobs $(JOBS) --flag=-I$(CURDIR)/include --flag=$(clang_headers) \
		$(or $(FILES),$(call sources,-name '*.cpp'))

build-lint/tidy_scope.so: tools/tidy_scope.cpp
	$(call need,build lint)
	mkdir -p $(@D)
	$(CXX) -std=c++17 -shared -fPIC -fno-rtti $(clang_headers) $< -o $@

format:
	$(call need,lint)
	@clang-format -i $(call sources,$(C_FAMILY))

dist: all page
	$(call need,dist)
	tools/bundle build/lanternhall dist
	cp -r build-wasm/page dist/

deb: meet page
	$(call need,dist)
	cpack --config build/CPackConfig.cmake -B build

bench: everything
	$(call benchmark,gaps)

bench-meet: everything page
	$(call benchmark,meeting_gaps)

bench-sim: all
	$(call benchmark,sim_speed)

bench-roofline: everything
	build/roofline $(or $(ARGS),$(patsubst %,scenarios/%.toml,host-loss meetings thin-listeners deep-buckets))

bench-phases: everything
	build/phases $(or $(ARGS),scenarios/real-calls.toml --turn-regions 5 --scale 0.1)

# OLD names another build of the program.
bench-compare: all
	$(call benchmark,compare) $(OLD)

bench-sweep: all
	$(call benchmark,sweep)

bench-swarm: all
	$(call benchmark,swarm_density)

bench-swarm-scenarios: all
	$(call benchmark,swarm_scenarios)

bench-agreement: everything
	$(call need,bench)
	$(call benchmark,agreement)

bench-etcd: everything build/rivals/usr/bin/etcd
	$(call benchmark,versus_etcd)

bench-relays: everything
	$(call need,bench)
	$(call benchmark,versus_relays)

bench-janus: everything build/rivals/usr/bin/janus
	$(call need,bench)
	$(call benchmark,versus_janus)

bench-gallery: everything build/rivals/usr/bin/janus
	$(call need,bench)
	$(call benchmark,gallery)

bench-wake-ups: all
	$(call benchmark,wake_ups)

bench-leaf: everything
	$(call benchmark,leaf_footprint)

# Unpacked, because installing these packages would start system services.
build/rivals/usr/bin/etcd:
	mkdir -p build/rivals
	cd build/rivals && apt-get download etcd-server && dpkg-deb --extract etcd-server_*.deb .

build/rivals/usr/bin/janus:
	mkdir -p build/rivals
	cd build/rivals && apt-get download janus && dpkg-deb --extract janus_*.deb .

clean:
	rm -rf build build-* dist
