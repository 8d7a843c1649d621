# Follows docs/operating.md on emulated Debian machines, with the package that `make deb` builds.

.PHONY: operating-test

MACHINE := build-machine
# Without it, mmdebstrap uses Debian's own mirror.
MIRROR ?=

operating-test: deb $(MACHINE)/disk.img build/rivals/usr/bin/promtool
	$(call need,test operating)
	$(release) -DLANTERNHALL_TESTS=ON
	$(call compile,build,--target impair)
	$(call pytest,build) --timeout 10800 tests/operating/follow_the_page.py \
	  tests/operating/try_the_samples.py $(ARGS)

# What the page tells an operator to install is only downloaded, since the machines are offline.
$(MACHINE)/disk.img: | deb
	$(call need,operating)
	tools/make-machine $(MACHINE) build/lanternhall_*.deb $(MIRROR)

# Unpacked, because installing the package would start a system service.
build/rivals/usr/bin/promtool:
	mkdir -p build/rivals
	cd build/rivals && apt-get download prometheus && dpkg-deb --extract prometheus_*.deb .
