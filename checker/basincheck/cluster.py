"""The processes of a basin, as `cluster.json` lists them."""

import json
from collections import defaultdict
from dataclasses import dataclass, fields
from functools import cached_property
from pathlib import Path

STATION, WITNESS, RELAY = "station", "witness", "relay"


@dataclass(frozen=True)
class Process:
    name: str
    role: str
    reach: str | None = None
    liar: str | None = None
    http: str | None = None
    peer: str | None = None
    trace: str | None = None
    argv: list[str] | None = None
    pid_file: str | None = None
    data_dir: str | None = None


@dataclass(frozen=True)
class Cluster:
    trace_start_ms: int
    processes: dict[str, Process]
    are_stations_hidden: bool = False
    """Whether no client can reach a station."""

    @classmethod
    def read(cls, path: Path) -> "Cluster":
        try:
            document = json.loads(Path(path).read_text())
            processes = [
                Process(**{known.name: entry.get(known.name) for known in fields(Process)})
                for entry in document["processes"]
            ]
            return cls(document["trace_start_ms"], {each.name: each for each in processes})
        except (ValueError, KeyError, TypeError) as error:
            raise ValueError(f"{path}: not a cluster.json: {error!r}") from error

    @cached_property
    def _index(self) -> dict[tuple[str | None, ...], list[Process]]:
        """By role, and by role and reach: the judge asks for each epoch of each reach."""
        index: dict[tuple[str | None, ...], list[Process]] = defaultdict(list)
        for each in self.processes.values():
            index[each.role,].append(each)
            index[each.role, each.reach].append(each)
        return index

    def with_role(self, role: str) -> list[Process]:
        return list(self._index[role,])

    def reaches(self) -> list[str]:
        return sorted({station.reach for station in self.with_role(STATION)})

    def stations(self, reach: str) -> list[Process]:
        return list(self._index[STATION, reach])

    def servers(self) -> list[Process]:
        """Those that serve readings: the stations and the relays."""
        return ([] if self.are_stations_hidden else self.with_role(STATION)) + self.with_role(RELAY)


@dataclass(frozen=True)
class Quorum:
    """The thresholds in the promises, for a reach of any size. The figures are for 30."""

    stations: int

    @property
    def max_faulty(self) -> int:
        """So many may lie or be out (14)."""
        return (self.stations - 1) // 2

    @property
    def signers(self) -> int:
        """So many are needed to sign (16)."""
        return self.stations - self.max_faulty

    @property
    def honest_majority(self) -> int:
        """So many reports speak for themselves (29)."""
        return 2 * self.max_faulty + 1

    @property
    def outvoted_on_any_network(self) -> int:
        """So many liars cannot move a level out of range, whatever else fails (7)."""
        return (self.signers - 1) // 2


@dataclass(frozen=True)
class WitnessQuorum:
    """The thresholds among witnesses. The figures are for four."""

    witnesses: int

    @property
    def max_faulty(self) -> int:
        """So many may lie or be out while the reach goes on (1)."""
        return (self.witnesses - 1) // 3

    @property
    def max_lying(self) -> int:
        """So many may lie, or have lost what they said, with no wrong answer (1, and 2 of five)."""
        return (self.witnesses + 1) // 3 if self.max_faulty else 0

    @property
    def parts(self) -> int:
        """So many give a station its share back (3)."""
        return {5: 3, 6: 3}.get(self.witnesses, self.settling)

    @property
    def settling(self) -> int:
        """Any two sets of so many share a witness that is not faulty (3)."""
        return self.witnesses - self.max_faulty if self.max_faulty else self.witnesses // 2 + 1
