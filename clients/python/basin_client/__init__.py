"""Verified river levels from a Basin's relays."""

from .asking import Unavailable
from .datums import MixedDatums
from .reach import Incomplete, Reach
from .reading import Forgery, Reading

__all__ = ["Forgery", "Incomplete", "MixedDatums", "Reach", "Reading", "Unavailable"]
