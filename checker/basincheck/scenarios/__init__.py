"""Fault tests on real processes. A script injects faults; the judge decides from the history."""
