"""Simulated radios. Device N is a network namespace whose radio is named wlan0."""

import contextlib
import ctypes
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

WAIT_TIMEOUT_S = 300
CLONE_NEWNET = 0x40000000


def run_command(command: str, is_checked: bool = True) -> str:
    result = subprocess.run(
        ["bash", "-ec", command], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    if is_checked and result.returncode != 0:
        raise RuntimeError(f"{command!r} exited with {result.returncode}: {result.stdout}")
    return result.stdout


def set_network_namespace(path: str) -> None:
    with open(path) as namespace:
        if ctypes.CDLL(None).setns(namespace.fileno(), CLONE_NEWNET) != 0:
            raise OSError(f"setns failed for {path}")


@contextlib.contextmanager
def enter_device(device_id: int) -> Iterator[None]:
    """Sockets and processes that are created in this context belong to the device."""
    set_network_namespace(f"/run/netns/device{device_id}")
    try:
        yield
    finally:
        set_network_namespace("/proc/1/ns/net")


@contextlib.contextmanager
def pause_processes(child_pids: list[int]) -> Iterator[None]:
    """No thread of the child processes runs in this context."""
    try:
        for pid in child_pids:
            os.kill(pid, signal.SIGSTOP)
            os.waitid(os.P_PID, pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        yield
    finally:
        for pid in child_pids:
            os.kill(pid, signal.SIGCONT)


def wait_until(description: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + WAIT_TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {WAIT_TIMEOUT_S} s waiting until {description}")
        time.sleep(0.2)


def create_radios(group_masks: list[int]) -> None:
    """Replaces all radios. Two devices hear each other if their masks share a bit."""
    run_command("rmmod mac80211_hwsim; ip -all netns delete")
    run_command(f"insmod /modules/mac80211_hwsim.ko radios={len(group_masks)}")
    run_command("ip link set hwsim0 up")
    for index, mask in enumerate(group_masks):
        phy_name = Path(f"/sys/class/net/wlan{index}/phy80211/name").read_text().strip()
        Path(f"/sys/kernel/debug/ieee80211/{phy_name}/hwsim/group").write_text(str(mask))
        namespace = f"device{index + 1}"
        run_command(
            f"ip netns add {namespace}; iw phy {phy_name} set netns name {namespace}\n"
            f"ip -n {namespace} link set lo up; ip -n {namespace} link set wlan{index} name wlan0"
        )
