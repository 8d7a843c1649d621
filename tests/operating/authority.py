"""Pebble, the test server of Let's Encrypt, as the certificate authority of a Site."""

import json
import subprocess
from pathlib import Path

from harness import wait_until
from tests.operating.machines import Site

ADDRESS = "192.0.2.1"
# For certbot's cli.ini.
SETTINGS = f"server = https://{ADDRESS}:14000/dir\nno-verify-ssl = true\n"


def start_authority(site: Site) -> Path:
    """Returns the file of its root certificate. It fetches each challenge, as the real one does."""
    own, settings, root = (site.folder / name for name in ("pebble.pem", "pebble.json", "root.pem"))
    own.write_bytes(subprocess.run("openssl req -x509 -nodes -keyout - -subj /CN=pebble".split(),
                                   capture_output=True, check=True).stdout)
    settings.write_text(json.dumps({"pebble": {
        "listenAddress": f"{ADDRESS}:14000", "managementListenAddress": f"{ADDRESS}:15000",
        "certificate": str(own), "privateKey": str(own), "httpPort": 80, "tlsPort": 443}}))
    site.spawn(["env", "-i", "PEBBLE_VA_NOSLEEP=1", "PEBBLE_WFE_NONCEREJECT=0",
                "/usr/bin/pebble", "-config", settings])
    wait_until(lambda: site.run("curl", "--fail", "--insecure", "--noproxy", "*", "--output", root,
                                f"https://{ADDRESS}:15000/roots/0").returncode == 0, "Pebble")
    return root
