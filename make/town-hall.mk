.PHONY: bench-town-hall

bench-town-hall: everything page
	$(call benchmark,town_hall)
