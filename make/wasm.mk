# The page that a rendezvous serves, with the core as WebAssembly. wasm/ has its CMake project.

PROGRAMS += page
CHECKS += wasm-tests
.PHONY: page wasm-tests lint-wasm serve bench-browser bench-joins bench-playout soak-pages

wasm = cmake -S wasm -B build-wasm -G Ninja --log-level=WARNING

# A rendezvous looks for the page beside its program.
page:
	$(call need,build page)
	$(wasm)
	cmake --build build-wasm --parallel $(JOBS) --target page
	@mkdir -p build && ln -sfn $(CURDIR)/build-wasm/page build/page

wasm-tests:
	$(call need,build page test)
	$(wasm) -DLANTERNHALL_TESTS=ON
	$(call compile,build-wasm)
	$(call ctest,build-wasm) --parallel $(JOBS) --timeout $(TIMEOUT_S)

lint-format: lint-wasm
lint-wasm:
	$(call need,lint)
	@clang-format --dry-run --Werror $(shell find wasm $(C_FAMILY))

bench-browser: everything page build/rivals/usr/bin/janus
	$(call need,bench)
	$(call benchmark,browser)

bench-joins: everything page
	$(call benchmark,browser_joins)

bench-playout: everything
	build/playout

soak-pages: everything page
	$(call need,test soak)
	FIRST_SEED=$(SEED) $(call pytest,build) tests/pages/soak_*.py tests/meet/soak_*.py

serve: all page
	build/lanternhall rendezvous --listen 127.0.0.1:7100 --http 127.0.0.1:8080 $(ARGS)
