"""Checks a Basin reading. Needs `pip install cryptography`.

curl -s http://RELAY/v1/reaches/r07/latest | python3 verify.py r07 r07.pem
"""

import base64
import json
import sys
import time
from pathlib import Path

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.serialization import load_pem_public_key


def is_genuine(reach: str, key_pem: bytes, outcome: dict) -> bool:
    """Whether the reach signed this reading. Pin the key: never take it from the same server."""
    key = load_pem_public_key(key_pem)
    try:
        text = "basin reading v1\nreach {}\nepoch {:d}\ntime_ms {:d}\nlevel_mm {:d}\n".format(
            reach, outcome["epoch"], outcome["time_ms"], outcome["level_mm"]
        )
        key.verify(base64.b64decode(outcome["signature"], validate=True), text.encode())
    except (InvalidSignature, KeyError, TypeError, ValueError):
        return False
    return True


if __name__ == "__main__":
    reach, key_file = sys.argv[1:]
    outcome = json.load(sys.stdin)
    if not is_genuine(reach, Path(key_file).read_bytes(), outcome):
        sys.exit(f"not a reading that {reach} signed")
    # A genuine reading can still be an old one: act only on one that is fresh.
    age_s = time.time() - outcome["time_ms"] / 1000
    # Only levels on one datum can be compared. The signature does not cover its name.
    above = f" above {outcome['datum']!r}" if outcome.get("datum") else ""
    print(f"{reach} stood at {outcome['level_mm']} mm{above}, {age_s:.0f} s ago")
