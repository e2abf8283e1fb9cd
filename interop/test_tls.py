"""The shipped cache with its TLS settings."""

import json
import re
import subprocess
from pathlib import Path

from support.basin import small_basin
from support.cache import nginx
from support.system import ROOT, free_port, program


def test_the_cache_serves_over_tls_and_its_links_lead_back_there(tmp_path: Path) -> None:
    certificate, key = tmp_path / "fullchain.pem", tmp_path / "privkey.pem"
    request = (
        "req -x509 -newkey rsa:2048 -nodes -subj /CN=cache -addext subjectAltName=IP:127.0.0.1"
    )
    make = [program("openssl"), *request.split(), "-out", certificate, "-keyout", key]
    subprocess.run(make, check=True, capture_output=True)
    address = f"127.0.0.1:{free_port()}"
    tls = (ROOT / "deploy" / "nginx" / "tls.conf").read_text()
    tls = re.sub(r"listen \[::].*", "", tls).replace("listen 443", f"listen {address}")
    tls = tls.replace("/etc/ssl/basin", str(tmp_path))

    def get(url: str) -> dict:
        curl = [program("curl"), "-sSf", "--noproxy", "*", "--cacert", certificate, url]
        return json.loads(subprocess.check_output(curl))

    with small_basin(tmp_path) as basin:
        basin.up()
        relay = basin.cluster.processes["relay1"].http
        with nginx(tmp_path / "nginx", relay, relay, tls):
            assert get(f"https://{address}/v1/reaches/r01/latest")["status"] == "signed"
            links = [it["href"] for it in get(f"https://{address}/v1/edr")["links"]]
            assert links and all(it.startswith(f"https://{address}/") for it in links)
