"""Verified river levels from a Basin's relays."""

from .asking import Unavailable
from .datums import MixedDatums
from .reach import Incomplete, Reach
from .reading import Forgery, Reading
from .reported import Bracket, Unconfirmed

__all__ = [
    "Bracket",
    "Forgery",
    "Incomplete",
    "MixedDatums",
    "Reach",
    "Reading",
    "Unavailable",
    "Unconfirmed",
]
