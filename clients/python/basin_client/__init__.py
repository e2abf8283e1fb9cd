"""Verified river levels from a Basin's relays."""

from .reach import Reach, Unavailable
from .reading import Forgery, Reading

__all__ = ["Forgery", "Reach", "Reading", "Unavailable"]
