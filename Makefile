# Each target installs what a fresh Debian 12 machine lacks. ARGS goes to the demo, the benchmarks,
# pytest, scripts/stress.py, the torture run or scripts/lint.sh.
.PHONY: tools build programs check test test-cpp test-python test-unhurried test-disk test-memory stress torture \
  demo bench package plain-package lint sanitize sanitize-address sanitize-thread programs-address \
  programs-thread clean
.NOTPARALLEL:

ifndef JOBS
JOBS := $(shell scripts/jobs.sh)
endif
# Debian's, which sees Debian's Python packages.
PYTHON := /usr/bin/python3
# Each runner leaves its results here, for scripts/failures.py.
RESULTS := $(CURDIR)/build/results
# The C++ tests share one disk, and some of them time their waits, so more cores do not mean more at once.
CTEST = ctest --output-on-failure --no-tests=error --timeout 900 -j $(shell echo $$(($(JOBS) < 16 ? $(JOBS) : 16))) \
  --output-junit $(RESULTS)/$@.xml --test-output-size-failed 10000000 --test-dir
PYTEST = $(PYTHON) -m pytest -n auto --dist loadgroup --durations 20 --junitxml $(RESULTS)/$@.xml

export JOBS
export PATH := $(CURDIR)/.tools/bin:$(PATH)
export TIDELINE_PG_BIN ?= $(CURDIR)/.tools/postgres/bin

build: build/build.ninja
	@scripts/install.sh build
	ninja -C build -j $(JOBS) tideline tideline-load

build/build.ninja:
	@scripts/install.sh build
	cmake -G Ninja -B build -DTIDELINE_BATCHES=ON

# All that .ci/run needs, so that its steps install nothing side by side.
tools:
	@scripts/install.sh build run test package lint sanitize
	@scripts/tools.sh postgres minio ruff mypy

# All that the tests run.
programs: build/build.ninja
	@scripts/install.sh build run test package lint sanitize
	@scripts/tools.sh postgres minio
	@scripts/node_pg.sh
	@scripts/released.sh
	ninja -C build -j $(JOBS)
	@mkdir -p $(RESULTS)

check: test-cpp
	$(PYTEST) $$(grep '^tests/' tests/check.txt) $(ARGS)

test: test-cpp test-python

test-cpp: programs
	$(CTEST) build

test-python: programs
	$(PYTEST) $(ARGS)

# The three parts of test-python. See tests/support/lanes.py.
test-unhurried test-disk test-memory: programs
	$(PYTEST) --lane $(@:test-%=%) $(ARGS)

stress: build/build.ninja
	@scripts/install.sh build run test
	$(PYTHON) scripts/stress.py $(ARGS)

torture: build
	@scripts/install.sh run
	ninja -C build torture_shim
	$(PYTHON) -m tests.torture run $(ARGS)

demo: build
	@scripts/install.sh run
	$(PYTHON) bench/demo.py $(ARGS)

bench: build
	@scripts/install.sh run bench
	@scripts/tools.sh postgres minio
	$(PYTHON) bench/run.py $(ARGS)

package:
	@scripts/install.sh build run package
	scripts/optimize.sh
	scripts/package.sh . build-package

# Tries the training and the packaging without the two builds that a profile takes. The program is 3 to 5% slower.
plain-package: build
	@scripts/install.sh run package
	$(PYTHON) bench/train.py
	scripts/package.sh build build

lint:
	@scripts/install.sh build lint
	@TIDELINE_REQUIRE_TOOLS=1 scripts/tools.sh ruff mypy
	scripts/lint.sh $(ARGS)

sanitize: sanitize-address sanitize-thread
programs-address: SANITIZERS := address,undefined
programs-thread: SANITIZERS := thread
programs-address programs-thread: programs-%:
	@scripts/install.sh build run sanitize
	@scripts/tools.sh minio
	CC=clang-19 CXX=clang++-19 cmake -G Ninja -B build-sanitize-$* -DTIDELINE_BATCHES=ON -DTIDELINE_SANITIZE=$(SANITIZERS)
	ninja -C build-sanitize-$* -j $(JOBS)

# ASan's memmem checks the whole text at each search, which makes one test quadratic.
sanitize-address sanitize-thread: sanitize-%: programs-%
	@mkdir -p $(RESULTS)
	ASAN_OPTIONS=intercept_memmem=0:print_legend=0 UBSAN_OPTIONS=print_stacktrace=1 TSAN_OPTIONS=halt_on_error=1:intercept_memmem=0 $(CTEST) build-$@

clean:
	rm -rf build build-lint build-package build-sanitize-* tideline_*.deb
