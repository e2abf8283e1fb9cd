"""Verified river levels from a Basin's relays."""

from .asking import Unavailable
from .reach import Incomplete, Reach
from .reading import Forgery, Reading

__all__ = ["Forgery", "Incomplete", "Reach", "Reading", "Unavailable"]
