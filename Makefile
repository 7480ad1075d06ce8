# make           the program (build/release/loomsplit) and a Python environment with the client (.venv)
# make demo      runs the main job on a real cluster, and checks its bits
# make check     before each merge: unit tests, the simulator, Python's tests and the quick linters
# make test      those tests, the simulator's mutants, and real clusters with and without faults
# make test-frameworks  the tests of the importers; FRAMEWORKS_PYTHON may name a Python with JAX and TensorFlow, and
#                TORCH_PYTHON one with PyTorch and transformers
# make test-known-issues  a test for each open bug, expected to fail
# make lint      the direction of includes, clang-format, clang-tidy, flake8 and mypy
# make sanitize  a quick subset under the address, undefined-behaviour and thread sanitizers
# make fuzz      fuzzes each parser for FUZZ_SECONDS; choose some with FUZZ="graph packets"
# make wheel     the Python package with the program, in dist/; `make deb` builds a cluster machine's package
# make bench     the benchmarks; pass options as BENCH="tidewell --peers mpi"

ifndef JOBS
JOBS := $(shell tools/jobs)
endif
# A cluster test is many processes, which mostly wait.
PYTEST_JOBS ?= $(shell echo $$(((3 * $(JOBS) + 1) / 4)))
INSTALL ?= tools/install-packages
FUZZ_SECONDS ?= 60
PYTHON := .venv/bin/python
PYTEST := $(PYTHON) -m pytest -q --durations 10
FRAMEWORKS_PYTHON ?= build/frameworks/bin/python
TORCH_PYTHON ?= build/torch/bin/python
S3_SERVER := build/s3-server/bin/minio
SOURCES = $(shell find src tests bench python -name '*.cpp' -o -name '*.h')

CMAKE_FLAGS := -G Ninja -DCMAKE_BUILD_TYPE=Release --log-level=WARNING
ifneq ($(shell command -v ccache),)
CMAKE_FLAGS += -DCMAKE_CXX_COMPILER_LAUNCHER=ccache
# So that clones share what they have compiled.
export CCACHE_BASEDIR ?= $(CURDIR)
export CCACHE_NOHASHDIR ?= 1
endif
ifneq ($(shell command -v mold),)
CMAKE_FLAGS += -DCMAKE_EXE_LINKER_FLAGS=-fuse-ld=mold
endif

export LOOMSPLIT_BIN := $(CURDIR)/build/release/loomsplit

.PHONY: all packages demo test lint includes mutants-fit clang-format flake8 mypy clang-tidy format bench clean
.PHONY: check ci quick-lint test-programs test-unit test-simulator test-mutants test-python test-cluster test-campaign
.PHONY: test-workloads test-real-time test-any-load test-under-load test-every-core test-frameworks test-known-issues
.PHONY: sanitize sanitize-address sanitize-thread sanitized-programs sanitized-address sanitized-thread fuzz
.PHONY: test-jax-tensorflow test-torch wheel deb check-packages
ifeq ($(MAKELEVEL),0)
.NOTPARALLEL:
endif
.DELETE_ON_ERROR:

all: build/release/build.ninja .venv/bin/loomsplit
	cmake --build build/release -j $(JOBS) --target loomsplit loomsplit_python

packages:
	@$(INSTALL) build

build/release/build.ninja: | packages
	cmake -S . -B build/release $(CMAKE_FLAGS)

.venv/bin/loomsplit: | packages
	/usr/bin/python3 -m venv --system-site-packages --without-pip .venv
	echo ../../../../python > "$$($(PYTHON) -c 'import site; print(site.getsitepackages()[0])')/loomsplit.pth"
	ln -sf ../../build/release/loomsplit $@

demo: all
	@$(PYTHON) -m bench.demo

# Each stage has cores of its own. The longest come first.
LONG_STAGES := test-under-load test-cluster test-campaign test-real-time
SHORT_STAGES := test-simulator test-python test-unit
check: STAGES := $(SHORT_STAGES) quick-lint
test: STAGES := $(LONG_STAGES) test-workloads $(SHORT_STAGES) --last test-every-core
ci: STAGES := sanitize-address lint sanitize-thread $(LONG_STAGES) test-workloads test-known-issues \
  test-jax-tensorflow test-torch $(SHORT_STAGES) check-packages --last test-every-core
check test ci: test-programs
	@$(PYTHON) tools/stages.py --jobs $(JOBS) $(STAGES)

# Without micromamba, tests that need an S3 server are skipped. In CI they fail.
test-programs: build/release/build.ninja .venv/bin/loomsplit $(if $(shell command -v micromamba),$(S3_SERVER))
	@$(INSTALL) test
	cmake --build build/release -j $(JOBS)

$(S3_SERVER):
	micromamba create -y -q -p $(CURDIR)/build/s3-server --override-channels -c conda-forge minio-server

test-unit:
	ctest --test-dir build/release -j $(JOBS) --output-on-failure --exclude-regex '^simulate'

test-simulator:
	ctest --test-dir build/release/tests/sim -j 2 --output-on-failure

test-mutants:
	$(PYTHON) tests/sim/mutants.py --jobs $(JOBS)

test-python:
	$(PYTEST) -n $(JOBS) tests/python tests/sim

test-cluster:
	$(PYTEST) -n $(PYTEST_JOBS) --dist loadgroup --ignore tests/python --ignore tests/sim \
	  --ignore tests/cluster/test_workloads.py -m 'not (real_time or any_load or every_core)'

# Its 128 workers would starve other tests' clusters.
test-workloads:
	$(PYTEST) -n 2 --dist loadgroup tests/cluster/test_workloads.py

test-campaign:
	$(PYTEST) -m real_time tests/faults/test_campaign.py

test-real-time:
	$(PYTEST) -m real_time --ignore tests/faults/test_campaign.py

test-any-load:
	$(PYTEST) -m any_load -n 2

# Mutants keep their own time, so they can be the load.
test-under-load:
	@$(MAKE) --keep-going --output-sync -j 2 test-any-load test-mutants

test-every-core:
	$(PYTEST) -m every_core

test-known-issues: all $(if $(shell command -v micromamba),$(S3_SERVER))
	@$(INSTALL) test
	cmake --build build/release -j $(JOBS) --target simulate
	$(PYTEST) -rfEX -n $(PYTEST_JOBS) tests/known_issues

test-frameworks: test-jax-tensorflow test-torch

test-jax-tensorflow: all $(filter build/frameworks/bin/python,$(FRAMEWORKS_PYTHON))
	$(FRAMEWORKS_PYTHON) -c 'import equinox, jax, pandas, tensorflow'
	$(FRAMEWORKS_PYTHON) -m pytest -q -rfEs -n $(PYTEST_JOBS) --dist loadfile tests/frameworks

test-torch: all $(filter build/torch/bin/python,$(TORCH_PYTHON))
	$(TORCH_PYTHON) -c 'import torch, transformers'
	OMP_NUM_THREADS=1 $(TORCH_PYTHON) -m pytest -q -rfEs -n $(PYTEST_JOBS) -k torch tests/frameworks/test_torch_*.py \
	  tests/frameworks/test_importers_page.py

# The two need different releases of protobuf. The binding is built for one minor version of Python.
build/frameworks/bin/python: PACKAGES := jax=0.9 'jaxlib=*=cpu*' equinox=0.13 tensorflow-cpu=2.19 pandas
build/torch/bin/python: PACKAGES := pytorch-cpu=2.13 transformers=5.17 ml_dtypes psutil requests scipy
build/frameworks/bin/python build/torch/bin/python: | .venv/bin/loomsplit
	@command -v micromamba > /dev/null || \
	  { echo "Install micromamba, or set FRAMEWORKS_PYTHON and TORCH_PYTHON: see the Makefile"; exit 1; }
	micromamba create -y -q -p $(CURDIR)/$(@:/bin/python=) --override-channels -c conda-forge \
	  python=$$($(PYTHON) -c 'import sysconfig; print(sysconfig.get_python_version())') \
	  $(PACKAGES) pytest pytest-timeout pytest-xdist tqdm

lint: SLOW_LINTERS := clang-tidy
lint quick-lint:
	@$(INSTALL) lint
	@$(MAKE) --no-print-directory --keep-going includes mutants-fit clang-format flake8 mypy $(SLOW_LINTERS)

includes: .venv/bin/loomsplit
	@$(PYTHON) tools/check_includes.py

mutants-fit: .venv/bin/loomsplit
	@$(PYTHON) tests/sim/mutants.py --fit

clang-format:
	@clang-format --dry-run -Werror $(SOURCES)

flake8 mypy: .venv/bin/loomsplit
	$(PYTHON) -m $@

# Building build.ninja brings the list of sources up to date.
clang-tidy: build/release/build.ninja .venv/bin/loomsplit
	cmake --build build/release --target build.ninja
	$(PYTHON) tools/tidy.py build/release --jobs $(JOBS)

format:
	@$(INSTALL) lint
	@clang-format -i $(SOURCES)

sanitize: sanitize-address sanitize-thread
sanitize-address sanitize-thread: sanitize-%: all sanitized-%
	JOBS=$(JOBS) tools/run-sanitized build/$*

sanitized-programs: sanitized-address sanitized-thread
sanitized-address: SANITIZERS := address,undefined
sanitized-thread: SANITIZERS := thread
sanitized-address sanitized-thread: sanitized-%: packages
	cmake -S . -B build/$* $(CMAKE_FLAGS) -DLOOMSPLIT_SANITIZE=$(SANITIZERS)
	cmake --build build/$* -j $(JOBS)

fuzz: packages
	@$(INSTALL) fuzz
	cmake -S . -B build/fuzz $(CMAKE_FLAGS) -DCMAKE_C_COMPILER=clang-19 -DCMAKE_CXX_COMPILER=clang++-19 \
	  -DLOOMSPLIT_SANITIZE=address,undefined,fuzzer-no-link
	cmake --build build/fuzz -j $(JOBS) --target fuzzer
	tests/fuzz/run build/fuzz $(FUZZ_SECONDS) $(JOBS) $(FUZZ)

bench: all
	@$(INSTALL) bench
	$(PYTHON) -m bench $(BENCH)

# setuptools never removes a stale file from its folders.
wheel: all
	@$(INSTALL) package
	rm -rf dist/*.whl build/lib.* build/bdist.* python/*.egg-info
	LOOMSPLIT_BUILD_DIR=build/release CMAKE_BUILD_PARALLEL_LEVEL=$(JOBS) \
	  $(PYTHON) -m pip wheel --no-index --no-build-isolation --no-deps --wheel-dir dist .

deb: all
	@$(INSTALL) package
	rm -f dist/*.deb
	cpack --config build/release/CPackConfig.cmake -B build/deb
	mkdir -p dist && mv build/deb/*.deb dist/

check-packages: wheel deb
	$(PYTHON) -m pytest -q tests/install/check.py

clean:
	rm -rf build dist .venv python/loomsplit/_core*.so
