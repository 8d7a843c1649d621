# The releases that tests/upgrade rolls through a call: the last one, and a made-up next one.

PROGRAMS += next-page last-release
.PHONY: next-page last-release

next-page: page
	$(call need,test)
	PYTHONPATH=tools $(PYTHON) -m tests.upgrade.next_release page

# A checkout may have no history, so the release's source is kept as an archive.
LAST_RELEASE := build-last-release
last-release: $(LAST_RELEASE)/CMakeLists.txt page
	cmake -S $(LAST_RELEASE) -B $(LAST_RELEASE)/build -G Ninja -DCMAKE_BUILD_TYPE=Dev \
		-DLANTERNHALL_TESTS=OFF --log-level=WARNING
	cmake --build $(LAST_RELEASE)/build --parallel $(JOBS) --target lanternhall
	mkdir -p $(LAST_RELEASE)/build-wasm
	ln -sfn $(CURDIR)/build-wasm/sources $(LAST_RELEASE)/build-wasm/sources
	cmake -S $(LAST_RELEASE)/wasm -B $(LAST_RELEASE)/build-wasm -G Ninja --log-level=WARNING
	cmake --build $(LAST_RELEASE)/build-wasm --parallel $(JOBS) --target page

$(LAST_RELEASE)/CMakeLists.txt: tests/upgrade/87c52bc2-source.tar.xz
	rm -rf $(@D) && mkdir $(@D)
	tar --extract --touch --file $< --directory $(@D)
