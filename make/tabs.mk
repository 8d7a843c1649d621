.PHONY: bench-tabs bench-tabs-agreement

bench-tabs: all page
	$(call need,bench)
	$(release) -DLANTERNHALL_TESTS=ON
	$(call compile,build,--target tab_load)
	$(call benchmark,tabs)

bench-tabs-agreement: everything page
	$(call benchmark,tabs_agreement)
