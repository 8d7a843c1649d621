.PHONY: bench-fleet bench-hall

bench-fleet: all
	$(call benchmark,fleet)

bench-hall: everything page
	$(call need,dist)
	$(call benchmark,hall)
