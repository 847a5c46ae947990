"""A network namespace for each node, routed through the namespace of the driver and the clients."""

import contextlib
import fcntl
import heapq
import itertools
import multiprocessing
import os
import random
import select
import struct
import sys
import time
from pathlib import Path

from harness.system import run_command

ROUTER_ADDRESS = "192.0.2.254"
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
RELAY_TABLE = 100
# Overlapping faults can add the same rule, which the kernel refuses at the same priority.
RULE_PRIORITIES = itertools.cycle(range(10, 1000))


def enter_private_namespaces():
    """Restarts the program as root and as process 1 of new network, mount and PID namespaces.

    No fault can then reach the host's network, and no process or mount outlives the program.
    """
    marker = "WALSHIFT_FAULT_NAMESPACES"
    if marker not in os.environ:
        # sudo clears the environment.
        variables = [f"{name}={value}" for name, value in os.environ.items()
                     if name.endswith("SAN_OPTIONS")]
        command = [*(["sudo"] if os.geteuid() else []), "env", f"{marker}=1", *variables, "unshare",
                   "--net", "--pid", "--mount-proc", "--kill-child", sys.executable, "-B",
                   *sys.orig_argv[1:]]
        os.execvp(command[0], command)
    run_command("mount", "-t", "tmpfs", "tmpfs", "/run")  # For the names of `ip netns`.
    run_ip_commands(["link set lo up", f"address add {ROUTER_ADDRESS} dev lo"])
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    # A new namespace inherits these settings from the host.
    for name in "all/rp_filter", "default/rp_filter", "all/arp_ignore", "default/arp_ignore":
        Path("/proc/sys/net/ipv4/conf", name).write_text("0")


def run_ip_commands(commands, namespace=None):
    run_command("ip", *(["-netns", namespace] if namespace else []), "-batch", "-",
                input="\n".join(commands))


@contextlib.contextmanager
def create_namespace(name, address):
    run_ip_commands([f"netns add {name}", f"link add {name} type veth peer name eth0 netns {name}",
                     f"link set {name} up", f"route add {address} dev {name} src {ROUTER_ADDRESS}"])
    run_ip_commands(["link set lo up", "link set eth0 up", f"address add {address} dev eth0",
                     f"route add default via {ROUTER_ADDRESS} dev eth0 onlink"], name)
    try:
        yield
    finally:
        run_ip_commands([f"link delete {name}", f"netns delete {name}"])


@contextlib.contextmanager
def add_rules(rules, namespace=None):
    priority = next(RULE_PRIORITIES)
    run_ip_commands([f"rule add priority {priority} {rule}" for rule in rules], namespace)
    try:
        yield
    finally:
        run_ip_commands([f"rule delete priority {priority} {rule}" for rule in rules], namespace)


def drop_packets(links):
    """Silently drops the packets of each (source, target) pair of nodes. Clients reach all."""
    return add_rules([f"iif {source.name} to {target.address} blackhole"
                      for source, target in links])


def drop_replies(node, port):
    """Silently drops what `node` sends from `port` to the clients. Other nodes still reach it."""
    return add_rules([f"to {ROUTER_ADDRESS} sport {port} blackhole"], node.name)


@contextlib.contextmanager
def drop_node_packets(node):
    """Drops all packets to and from `node`, those of clients too, without notifying a sender."""
    def set_neighbors(action, suffix=""):
        run_ip_commands([f"neighbor {action} {ROUTER_ADDRESS} dev eth0 {suffix}"], node.name)
        run_ip_commands([f"neighbor {action} {node.address} dev {node.name} {suffix}"])

    set_neighbors("replace", "lladdr 02:00:00:00:00:01")  # No interface has this address.
    try:
        yield
    finally:
        set_neighbors("delete")


def relay_packets(device, seed, loss_rate=0, duplication_rate=0, max_delay=0,
                  max_packet_size=65536):
    generator, queue = random.Random(seed), []
    while True:
        timeout = max(0, queue[0][0] - time.monotonic()) if queue else None
        if select.select([device], [], [], timeout)[0]:
            packet = device.read(65536)
            if generator.random() >= loss_rate and len(packet) <= max_packet_size:
                for _ in range(1 + (generator.random() < duplication_rate)):
                    delay = generator.uniform(0.8, 1) * max_delay
                    heapq.heappush(queue, (time.monotonic() + delay, packet))
        while queue and queue[0][0] <= time.monotonic():
            device.write(heapq.heappop(queue)[1])


@contextlib.contextmanager
def degrade_links(links, seed, **conditions):
    """Routes `links` through relay_packets, which needs no netem support in the kernel."""
    with open("/dev/net/tun", "r+b", buffering=0) as device:
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"relay", IFF_TUN | IFF_NO_PI))
        run_ip_commands(["link set relay txqueuelen 10000 up",
                         f"route add default dev relay table {RELAY_TABLE}"])
        relay = multiprocessing.get_context("fork").Process(
            target=relay_packets, args=(device, seed), kwargs=conditions)
        relay.start()
        try:
            with add_rules([f"iif {source.name} to {target.address} table {RELAY_TABLE}"
                            for source, target in links]):
                yield
        finally:
            relay.kill()
            relay.join()
