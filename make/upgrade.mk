# The page of the made-up next release, which tests/upgrade rolls through a call.

PROGRAMS += next-page
.PHONY: next-page

next-page: page
	$(call need,test)
	PYTHONPATH=tools $(PYTHON) -m tests.upgrade.next_release page
