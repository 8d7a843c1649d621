.PHONY: bench-fleet

bench-fleet: all
	$(call benchmark,fleet)
