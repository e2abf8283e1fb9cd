"""Runs a basin of real processes through its command line, and does harm to it."""
