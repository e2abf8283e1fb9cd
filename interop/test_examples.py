"""The verifying examples, run as their first lines say, on every test vector."""

import json
import subprocess
import sys

import pytest
from basincheck.reading import Outcome, key_from_pem

from support.system import ROOT, program

EXAMPLES = ROOT / "examples"
VECTORS = json.loads((EXAMPLES / "vectors.json").read_text())


@pytest.mark.parametrize("case", VECTORS["cases"], ids=lambda case: case["name"])
@pytest.mark.parametrize("example", ["verify.py", "verify.mjs"])
def test_an_example_agrees_with_a_vector(tmp_path, example, case):
    interpreter = sys.executable if example.endswith(".py") else program("node")
    (tmp_path / "key.pem").write_text(VECTORS["key_pem"])
    argv = [interpreter, EXAMPLES / example, VECTORS["reach"], tmp_path / "key.pem"]
    done = subprocess.run(argv, input=json.dumps(case["outcome"]), capture_output=True, text=True)
    if case["genuine"]:
        assert done.returncode == 0
        assert f"stood at {case['outcome']['level_mm']} mm" in done.stdout
    else:
        assert (done.returncode, done.stderr) == (1, "not a reading that r07 signed\n")


def test_the_vectors_spell_out_their_key_and_their_signed_texts():
    assert key_from_pem(VECTORS["key_pem"]) == VECTORS["public_key"]
    for case in filter(lambda case: case["genuine"], VECTORS["cases"]):
        assert Outcome.parse(case["outcome"]).signed_text().decode() == case["signed_text"]
