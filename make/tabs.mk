.PHONY: bench-tabs

bench-tabs: all page
	$(call need,bench)
	$(release) -DLANTERNHALL_TESTS=ON
	$(call compile,build,--target tab_load)
	$(call benchmark,tabs)
