# make                builds build/bin/nearwire
# sudo make deps      installs the Debian packages that the build needs
# sudo make demo      installs what the demo needs, builds and runs it
# sudo make demo-vms  the same with two VMs under QEMU, of which one migrates away and back (experimental)
# sudo make test      installs what the tests need, builds and runs them; ONLY=REGEX picks some by name,
#                     and ALSO="lint sanitizers" runs the next two as well
# sudo make lint      installs the linters and runs them
# sudo make sanitize  runs some of the tests on builds with ASan, UBSan and TSan
# sudo make deb       installs what packaging needs and leaves build/nearwire_*.deb and build/nearwire-lab_*.deb
# sudo make install and sudo make uninstall use PREFIX

BUILD ?= build
PREFIX ?= /usr/local
CORES := $(shell nproc)
# One compiler for each core, but no more than one for each 1.5 GiB of free memory.
JOBS ?= $(shell awk '/^MemAvailable/ { n = int($$2 / 1572864); print (n < 1 ? 1 : n < $(CORES) ? n : $(CORES)) }' /proc/meminfo)

PRODUCT_PACKAGES := packages.txt $(wildcard src/*/packages.txt src/*/*/packages.txt tools/*/packages.txt)
TEST_PACKAGES := $(PRODUCT_PACKAGES) $(wildcard tests/*/packages.txt packaging/packages.txt)
CONFIGURE := cmake -S . -B $(BUILD) -G Ninja
COMPILE := cmake --build $(BUILD) --parallel $(JOBS)

# The tests' builds, the sanitizers' and the earlier releases' go through ccache, which serves any checkout.
CACHED := test-build test sanitize
$(CACHED): export CMAKE_C_COMPILER_LAUNCHER := ccache
$(CACHED): export CMAKE_CXX_COMPILER_LAUNCHER := ccache
export CCACHE_BASEDIR := $(CURDIR)
export CCACHE_NOHASHDIR := 1
export CCACHE_SLOPPINESS := pch_defines,time_macros,include_file_mtime,include_file_ctime

.PHONY: all deps demo demo-vms test-deps test-build test lint sanitize deb install uninstall clean
.NOTPARALLEL:

all: $(BUILD)/build.ninja
	$(COMPILE)

$(BUILD)/build.ninja:
	$(CONFIGURE) -DNEARWIRE_TESTS=OFF

deps:
	scripts/install-packages $(PRODUCT_PACKAGES)

demo: deps all
	$(BUILD)/bin/nearwire demo

demo-vms: deps all
	scripts/install-packages tests/support/packages.txt tests/kernel/packages.txt tests/vms/packages.txt
	NEARWIRE_BUILD=$(abspath $(BUILD)) PYTHONPATH=tests/support:tests/vms /usr/bin/python3 -Bu tools/demo/vms.py

test-deps:
	scripts/install-packages $(TEST_PACKAGES) $(if $(filter lint,$(ALSO)),.ci/packages.txt)

test-build: test-deps
	$(CONFIGURE) -DNEARWIRE_TESTS=ON
	$(COMPILE)

test: test-build
	JOBS=$(JOBS) tests/suite/run.py $(BUILD) $(if $(ONLY),--only '$(ONLY)') $(ALSO:%=--also %)

lint: test-build
	scripts/install-packages .ci/packages.txt
	JOBS=$(JOBS) .ci/lint $(BUILD)

sanitize: test-build
	tests/suite/run.py $(BUILD) --only 'sanitize[dr]' --also sanitizers

deb: deps all
	scripts/install-packages packaging/packages.txt
	cd $(BUILD) && cpack

install: all
	cmake --install $(BUILD) --prefix $(PREFIX) --strip

uninstall:
	packaging/uninstall $(BUILD)/install_manifest.txt $(if $(filter-out file,$(origin PREFIX)),$(PREFIX))

clean:
	rm -rf $(BUILD)
