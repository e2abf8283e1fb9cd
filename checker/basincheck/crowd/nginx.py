"""nginx, with the shipped configuration."""

import contextlib
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

SHIPPED = Path(__file__).resolve().parents[3] / "deploy" / "nginx" / "basin.conf"
START_S = 1
MAIN = """
daemon off; pid pid; worker_processes 2; worker_rlimit_nofile 16384;
events {{ worker_connections 8192; }}
http {{
    access_log passed-on.log combined if=$upstream_addr;
    {temp_paths}
    {site}
}}
"""


@contextlib.contextmanager
def nginx(directory: Path, listen: str, relay: str) -> Iterator[Path]:
    """Yields a log with a line for each request that reached the relay."""
    directory.mkdir()
    site = SHIPPED.read_text().replace("/var/cache/basin-nginx", "cache")
    site = site.replace("127.0.0.1:8001", relay).replace("127.0.0.1:8002", relay)
    site = site.replace("listen 8080", f"listen {listen} backlog=4096")
    kinds = "client_body", "proxy", "fastcgi", "uwsgi", "scgi"
    temp_paths = " ".join(f"{kind}_temp_path {kind};" for kind in kinds)
    (directory / "nginx.conf").write_text(MAIN.format(temp_paths=temp_paths, site=site))
    argv = ["/usr/sbin/nginx", "-e", "stderr", "-p", directory, "-c", "nginx.conf"]
    with subprocess.Popen(argv) as process:
        try:
            time.sleep(START_S)
            yield directory / "passed-on.log"
        finally:
            process.terminate()
