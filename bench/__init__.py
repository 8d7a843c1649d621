"""Benchmarks. The Makefile's bench targets run these modules; docs/development.md has methods."""
