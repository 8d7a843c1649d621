.PHONY: bench-servers

bench-servers: everything
	$(call benchmark,servers)
