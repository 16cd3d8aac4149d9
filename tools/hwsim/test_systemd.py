"""Runs the systemd section of docs/deployment.md under systemd, and replugs the radio."""

import json
import re
import shlex
import subprocess
import unittest
import urllib.request
from pathlib import Path
from typing import Any

from radios import run_command, wait_until

LOAD_RADIO = "insmod /modules/mac80211_hwsim.ko radios=1"
RADIO_ADDRESS = "02:67:6d:01:00:01"
PREPARATION = """
mkdir -p /etc/default /etc/systemd/system /var/lib /var/tmp /run/systemd/system
echo root:x:0:0::/root:/bin/sh >/etc/passwd; echo root:x:0: >/etc/group; touch /etc/login.defs
printf '[Unit]\\nDefaultDependencies=no\\n' >/etc/systemd/system/sysinit.target
for name in sysinit multi-user; do
  for unit in /usr/lib/systemd/system/$name.target.wants/*; do
    ln -sf /dev/null /etc/systemd/system/${unit##*/}
  done
done
ln -sf /dev/null /etc/systemd/system/dbus.socket
printf '[Manager]\\nDefaultEnvironment=JAVA_HOME=%s GUARDMESH_JAVA_OPTS=%s\\n' \
  "$JAVA_HOME" "$GUARDMESH_JAVA_OPTS" >/etc/systemd/system.conf
systemd-id128 new >/etc/machine-id
mount -t cgroup2 cgroup2 /sys/fs/cgroup
ip link set lo up
ln -s udevadm /boot/systemd-udevd; systemd-udevd --daemon --resolve-names=never >/dev/console 2>&1
printf 'id,name,role,x_m,y_m,radio,talkgroups\\n1,Gate,guard,0,0,true,all\\n' >roster.csv
guardmesh venue init; guardmesh venue enroll roster.csv
ln -s venue/bundles/1 BUNDLE; ln -s /guardmesh-VERSION.tar.gz .
"""


def read_installation_script() -> str:
    guide = Path("/opt/guardmesh/docs/deployment.md").read_text()
    return str(re.findall(r"```sh\n(.*?)```", guide.split("## systemd")[1], re.DOTALL)[0])


def find_radio_address() -> Any:
    """Returns the address of the node's radio link, or None while it has no link."""
    try:
        token = Path("/var/lib/guardmesh/data/api-token").read_text().strip()
        request = urllib.request.Request(
            "http://127.0.0.1:8700/api/v1/status", headers={"Authorization": f"Bearer {token}"}
        )
        with urllib.request.urlopen(request) as response:
            return json.load(response)["interfaces"][0]["address"]
    except OSError:
        return None


class SystemdTest(unittest.TestCase):
    def start_systemd(self) -> None:
        """Starts systemd as the first process of a PID namespace."""
        command = "unshare --pid --mount-proc --kill-child env container=hwsim"
        parent = subprocess.Popen(f"{command} /usr/lib/systemd/systemd".split())
        self.addCleanup(parent.wait)
        self.addCleanup(parent.kill)
        wait_until("systemd listens", Path("/run/systemd/private").exists)
        self.systemd_pid = int(Path(f"/proc/{parent.pid}/task/{parent.pid}/children").read_text())

    def run_under_systemd(self, script: str) -> str:
        shell = f"bash -ec {shlex.quote('cd /tmp; ' + script)}"
        return run_command(f"nsenter --target {self.systemd_pid} --pid --mount {shell}")

    def test_node_regains_a_radio_that_is_plugged_in_again(self) -> None:
        script = read_installation_script()
        run_command(f"{PREPARATION}rm -r /opt/guardmesh; rmmod mac80211_hwsim")
        self.start_systemd()
        run_command(LOAD_RADIO)
        print(self.run_under_systemd(script))
        wait_until("the radio is set up", lambda: find_radio_address() == RADIO_ADDRESS)

        run_command("rmmod mac80211_hwsim")
        wait_until("the node has lost its radio", lambda: find_radio_address() is None)
        run_command(LOAD_RADIO)

        wait_until("the radio is set up again", lambda: find_radio_address() == RADIO_ADDRESS)
        self.assertIn("5180 MHz", run_command("iw dev guardmesh-mon info"))
        self.assertEqual(self.run_under_systemd("systemctl show -P NRestarts guardmesh"), "0\n")


if __name__ == "__main__":
    unittest.main(verbosity=2)
