"""Runs the installation steps of deployment.md and phones.md in docs/operating under systemd."""

import json
import re
import shlex
import ssl
import subprocess
import unittest
import urllib.request
from pathlib import Path
from typing import Any

from radios import enter_device, run_command, wait_until

LOAD_RADIO = "insmod /modules/mac80211_hwsim.ko radios=1"
RADIO_ADDRESS = "02:67:6d:01:00:01"
PREPARATION = """
mount -t tmpfs tmpfs /run
mkdir -p /etc/default /etc/systemd/system /var/lib /var/tmp /run/systemd/system
echo root:x:0:0::/root:/bin/sh >/etc/passwd; echo root:x:0: >/etc/group; touch /etc/login.defs
printf '[Unit]\\nDefaultDependencies=no\\n' >/etc/systemd/system/sysinit.target
useradd --system systemd-network
for name in sockets sysinit multi-user; do
  for unit in /usr/lib/systemd/system/$name.target.wants/*; do
    ln -sf /dev/null /etc/systemd/system/${unit##*/}
  done
done
printf '[Manager]\\nDefaultEnvironment=JAVA_HOME=%s GUARDMESH_JAVA_OPTS=%s\\n' \
  "$JAVA_HOME" "$GUARDMESH_JAVA_OPTS" >/etc/systemd/system.conf
systemd-id128 new >/etc/machine-id
mount -t cgroup2 cgroup2 /sys/fs/cgroup
ip link set lo up
ln -s udevadm /boot/systemd-udevd; systemd-udevd --daemon --resolve-names=never >/dev/console 2>&1
printf 'id,name,role,x_m,y_m,radio,talkgroups\\n1,Gate,guard,0,0,true,all\\n' >roster.csv
guardmesh venue init; guardmesh venue enroll roster.csv --phone-interface usb0
ln -s venue/bundles/1 BUNDLE; ln -s /guardmesh-VERSION.tar.gz .
"""


def read_script(page_name: str, keyword: str) -> str:
    """Returns the first shell block of a manual page that contains `keyword`."""
    page = Path("/opt/guardmesh/docs/operating", page_name).read_text()
    return str(next(s for s in re.findall(r"```sh\n(.*?)```", page, re.DOTALL) if keyword in s))


def fetch_radio_address(origin: str, token: str, context: ssl.SSLContext | None = None) -> Any:
    """Returns the address of the node's radio link, or None without a link or a reply."""
    headers = {"Authorization": f"Bearer {token}"}
    request = urllib.request.Request(f"{origin}/api/v1/status", headers=headers)
    try:
        with urllib.request.urlopen(request, context=context) as response:
            return json.load(response)["interfaces"][0]["address"]
    except OSError:
        return None


def find_radio_address() -> Any:
    token_file = Path("/var/lib/guardmesh/data/api-token")
    token = token_file.read_text().strip() if token_file.exists() else ""
    return fetch_radio_address("http://127.0.0.1:8700", token)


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

    def test_node_serves_its_phone_and_regains_a_replugged_radio(self) -> None:
        script = read_script("deployment.md", "systemctl")
        phone_script = read_script("phones.md", "systemctl")
        run_command(f"{PREPARATION}rm -r /opt/guardmesh; rmmod mac80211_hwsim")
        self.start_systemd()
        run_command(LOAD_RADIO)
        print(self.run_under_systemd(script + phone_script))
        wait_until("the radio is set up", lambda: find_radio_address() == RADIO_ADDRESS)

        run_command("rmmod mac80211_hwsim")
        wait_until("the node has lost its radio", lambda: find_radio_address() is None)
        run_command(LOAD_RADIO)

        wait_until("the radio is set up again", lambda: find_radio_address() == RADIO_ADDRESS)
        self.assertIn("5180 MHz", run_command("iw dev guardmesh-mon info"))
        self.assertEqual(self.run_under_systemd("systemctl show -P NRestarts guardmesh"), "0\n")

        self.assert_phone_gets_an_address_and_connects()

    def assert_phone_gets_an_address_and_connects(self) -> None:
        output = run_command("guardmesh phone pair --config /var/lib/guardmesh/node.conf")
        token = re.findall(r"#token=(\w+)", output)[0]
        run_command(
            "ip netns add device9; ip link add usb0 type veth peer name eth0 netns device9\n"
            "ip -n device9 link set eth0 up"
        )
        lease = run_command("ip netns exec device9 udhcpc -i eth0 -n -q -t 60 -s /boot/true")
        address = re.findall(r"lease of (10\.47\.0\.\d+)", lease)[0]
        run_command(f"ip -n device9 address add {address}/15 dev eth0")
        context = ssl.create_default_context(cafile="/tmp/venue/phone-root.crt")
        with enter_device(9):
            wait_until(
                "the phone reads the status",
                lambda: fetch_radio_address("https://10.46.0.1:8743", token, context),
            )


if __name__ == "__main__":
    unittest.main(verbosity=2)
