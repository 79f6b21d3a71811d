"""A private network with one namespace and one packet filter for each node."""

import ipaddress
import subprocess
from collections.abc import Collection, Iterator
from contextlib import contextmanager

INTERFACE = "eth0"
SUBNET = ipaddress.ip_network("10.0.0.0/16")


class Namespace:
    """An unnamed network namespace, which leaves nothing behind even if this process is killed."""

    def __init__(self) -> None:
        self._holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo && exec cat"],
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self._holder.stdout is not None
        if not self._holder.stdout.readline():
            raise PermissionError("cannot create a network namespace: this needs root")
        self.pid = self._holder.pid

    def close(self) -> None:
        self._holder.kill()
        self._holder.communicate()

    def get_command_prefix(self) -> list[str]:
        # `ip netns exec` would also hide the command's mounts from other processes.
        return ["nsenter", "--net", "--target", str(self.pid)]

    def run_script(self, interpreter: list[str], lines: list[str]) -> None:
        subprocess.run(self.get_command_prefix() + interpreter, input="\n".join(lines) + "\n",
                       text=True, check=True)


class Network:
    """Joins the nodes by a bridge in a further namespace. The host has no route to any of them."""

    def __init__(self, node_count: int) -> None:
        self._bridge_namespace = Namespace()
        self.namespaces = [Namespace() for _ in range(node_count)]
        ip_batch = ["ip", "-batch", "-"]
        self._bridge_namespace.run_script(ip_batch, ["link add bridge0 up type bridge"])
        for rank, namespace in enumerate(self.namespaces):
            self._bridge_namespace.run_script(ip_batch, [
                f"link add port{rank} type veth peer name {INTERFACE} netns {namespace.pid}",
                f"link set port{rank} master bridge0 up"])
            # All namespaces share a limit of 1,024 learned neighbours, but permanent ones are free.
            namespace.run_script(ip_batch, [
                "link set lo up",
                f"link set {INTERFACE} address {get_hardware_address(rank)} up",
                f"address add {get_address(rank)}/{SUBNET.prefixlen} dev {INTERFACE}",
                *(f"neighbour add {get_address(peer)} lladdr {get_hardware_address(peer)} "
                  f"dev {INTERFACE}" for peer in range(node_count) if peer != rank)])

    def close(self) -> None:
        for namespace in [*self.namespaces, self._bridge_namespace]:
            namespace.close()

    def drop_packets(self, senders: Collection[int], receivers: Collection[int]) -> None:
        """Drops packets at the receivers, so that the senders get no error. Rules accumulate."""
        addresses = ", ".join(map(get_address, senders))
        for rank in receivers:
            self._add_drop_rule(rank, f"ip saddr {{ {addresses} }}")

    @contextmanager
    def drop_large_packets(self, rank: int, max_bytes: int) -> Iterator[None]:
        """Acts like an MTU mismatch at the receiver `rank`. Its end removes all rules."""
        self._add_drop_rule(rank, f"iifname {INTERFACE} meta length > {max_bytes}")
        yield
        self.heal_partitions()

    @contextmanager
    def lose_packets(self, rank: int, percent: int) -> Iterator[None]:
        """Drops random packets from and to `rank`. Its end removes all rules."""
        condition = f"iifname {INTERFACE} numgen random mod 100 < {percent}"
        self._add_drop_rule(rank, condition)
        for peer in self.get_other_ranks([rank]):
            self._add_drop_rule(peer, f"ip saddr {get_address(rank)} {condition}")
        yield
        self.heal_partitions()

    def get_other_ranks(self, ranks: Collection[int]) -> list[int]:
        return [rank for rank in range(len(self.namespaces)) if rank not in ranks]

    def isolate_nodes(self, ranks: Collection[int]) -> None:
        """Drops all packets between `ranks` and the other nodes."""
        self.drop_packets(self.get_other_ranks(ranks), ranks)
        self.drop_packets(ranks, self.get_other_ranks(ranks))

    def heal_partitions(self) -> None:
        for rank in range(len(self.namespaces)):
            self._change_filter(rank, ["flush ruleset"])

    @contextmanager
    def limit_send_rate(self, rank: int, megabits_per_second: int) -> Iterator[None]:
        queue = f"dev {INTERFACE} root tbf rate {megabits_per_second}mbit burst 128kb latency 20ms"
        self.namespaces[rank].run_script(["tc", "-batch", "-"], [f"qdisc add {queue}"])
        yield
        self.namespaces[rank].run_script(["tc", "-batch", "-"], [f"qdisc delete {queue}"])

    def limit_link(self, rank: int, megabits_per_second: int) -> None:
        """Limits both directions, each with a queue of 40 ms and tail drop."""
        queue = f"root tbf rate {megabits_per_second}mbit burst 128kb latency 40ms"
        for namespace, device in [(self.namespaces[rank], INTERFACE),
                                  (self._bridge_namespace, f"port{rank}")]:
            namespace.run_script(["tc", "-batch", "-"], [f"qdisc replace dev {device} {queue}"])

    def limit_switch_port(self, rank: int, megabits_per_second: int, queue_kib: int) -> None:
        """Limits what `rank` receives, with a queue of `queue_kib` and tail drop."""
        queue = f"root tbf rate {megabits_per_second}mbit burst 32kb limit {queue_kib}kb"
        self._bridge_namespace.run_script(["tc", "-batch", "-"],
                                          [f"qdisc replace dev port{rank} {queue}"])

    def _add_drop_rule(self, rank: int, condition: str) -> None:
        self._change_filter(rank, [
            "add table ip faults",
            "add chain ip faults input { type filter hook input priority 0; }",
            f"add rule ip faults input {condition} drop"])

    def _change_filter(self, rank: int, commands: list[str]) -> None:
        self.namespaces[rank].run_script(["nft", "--file", "-"], commands)


def get_address(rank: int) -> str:
    return str(SUBNET[rank + 1])


def get_hardware_address(rank: int) -> str:
    return "02:00:" + SUBNET[rank + 1].packed.hex(":")
