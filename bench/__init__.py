"""Benchmarks. The Makefile's bench targets run these modules; docs/performance.md has methods."""
