.PHONY: bench-keeper

bench-keeper: everything
	$(call benchmark,keeper)
