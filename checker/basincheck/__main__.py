"""Records what a running basin tells its clients, and judges such a record."""

import argparse
import sys
import time
from dataclasses import replace
from pathlib import Path

from .client.recorder import Recorder
from .client.survey import await_keys, sweep
from .cluster import Cluster
from .history import HistoryWriter, now_ms, read_history
from .judge import judge
from .reading import key_from_pem

KEY_WAIT_MS = 120_000


def record(options: argparse.Namespace) -> int:
    cluster = Cluster.read(options.cluster)
    reaches = await_keys(cluster, now_ms() + KEY_WAIT_MS)
    if options.keys:
        for name, reach in reaches.items():
            pem = (options.keys / f"{name}.pem").read_text()
            reaches[name] = replace(reach, public_key=key_from_pem(pem))
    with HistoryWriter(options.history) as history:
        for reach in reaches.values():
            history.append(reach)
        with Recorder(history) as recorder:
            for server in cluster.servers():
                recorder.follow(server)
            recorder.poll(cluster.servers(), reaches, options.polls_per_second)
            time.sleep(options.seconds)
        for answer in sweep(cluster.servers(), reaches, 0, now_ms()):
            history.append(answer)
    return 0


def judge_files(options: argparse.Namespace) -> int:
    records = read_history(*options.histories)
    verdict = judge(records, Cluster.read(options.cluster), options.tolerance_mm)
    print(verdict.report())
    if not verdict.evidence.said:
        raise ValueError("the history holds no outcome from an honest server")
    return 1 if verdict.breaches else 0


def parse_options(arguments: list[str] | None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="basincheck", description=__doc__)
    commands = parser.add_subparsers(required=True)

    command = commands.add_parser("record", help="follow and poll every server, liars too")
    command.add_argument("cluster", type=Path, help="the basin's cluster.json")
    command.add_argument("history", type=Path, help="the file to append to")
    command.add_argument("--seconds", type=float, default=60)
    command.add_argument("--polls-per-second", type=float, default=100)
    command.add_argument(
        "--keys", type=Path, help="a directory of REACH.pem (default: pin the first keys served)"
    )
    command.set_defaults(run=record)

    command = commands.add_parser("judge", help="exit with 1 if any promise was broken")
    command.add_argument("cluster", type=Path, help="the basin's cluster.json")
    command.add_argument("histories", type=Path, nargs="+", help="histories and logs of faults")
    command.add_argument("--tolerance-mm", type=int, default=500)
    command.set_defaults(run=judge_files)
    return parser.parse_args(arguments)


def main(arguments: list[str] | None = None) -> int:
    options = parse_options(arguments)
    try:
        return options.run(options)
    except (OSError, ValueError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2


if __name__ == "__main__":
    sys.exit(main())
