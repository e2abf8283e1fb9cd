"""The check that all levels of a history are on one datum."""

import pandas as pd


class MixedDatums(ValueError):
    """The levels of the span cannot be compared. `frame` has them all, each with its `datum`."""

    frame: pd.DataFrame


def _plain(datum: str | None) -> str:
    """Case and spaces make no other datum."""
    return (datum or "").lower().replace(" ", "")


def on_one_datum(frame: pd.DataFrame, datums: list[str | None]) -> pd.DataFrame:
    """The frame with these datums. Raises `MixedDatums` unless they are all the same."""
    frame = frame.assign(datum=pd.Series(datums, frame.index, object))
    for row, datum in enumerate(datums):
        if datum != datums[0] and _plain(datum) != _plain(datums[0]):
            error = MixedDatums(
                f"the datum is {datum!r} at {frame.index[row]}, after {datums[0]!r}:"
                " ask for the times before and from then apart"
            )
            error.frame = frame
            raise error
    return frame
