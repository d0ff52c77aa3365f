"""The faults of the operations audit. They require root, a loop device and a cgroup with an I/O controller."""

import contextlib
import itertools
import os
import random
import shutil
import subprocess
import time
from pathlib import Path

from common import log_message

DISK_NODE = "shard-1"
STORAGE_SIZE = "3g"


def run_program(*arguments):
    subprocess.run(list(map(str, arguments)), check=True)


@contextlib.contextmanager
def mount_file_system(mount_point, *arguments):
    mount_point.mkdir()
    run_program("mount", *arguments, mount_point)
    try:
        yield
    finally:
        run_program("umount", "--lazy", mount_point)


def remove_cgroup(cgroup):
    for _ in range(100):
        with contextlib.suppress(OSError):
            return cgroup.rmdir()
        time.sleep(0.1)


class FaultInjector:
    """Puts DISK_NODE on a loop device and the shared storage on a tmpfs. exit_stack must outlive the cluster."""

    def __init__(self, cluster, exit_stack, directory, seed):
        self.cluster, self.random, self.intervals = cluster, random.Random(seed), []
        self.storage, self.disk = directory / "storage", directory / "disk"
        exit_stack.enter_context(mount_file_system(self.storage, "-t", "tmpfs", "-o", f"size={STORAGE_SIZE}", "tmpfs"))
        run_program("mkfs.ext4", "-q", "-m0", "-Jsize=64", directory / "image", "16G")
        exit_stack.enter_context(mount_file_system(self.disk, "-o", "loop,noinit_itable", directory / "image"))
        self.is_unified = not Path("/sys/fs/cgroup/blkio").exists()
        self.cgroup = Path("/sys/fs/cgroup" + ("" if self.is_unified else "/blkio")) / f"lockstep-audit-{os.getpid()}"
        self.cgroup.mkdir()
        exit_stack.callback(remove_cgroup, self.cgroup)
        data_directory = cluster.directory / "data" / DISK_NODE
        cluster.kill_nodes([DISK_NODE])
        run_program("cp", "-a", data_directory, self.disk / "data")
        shutil.rmtree(data_directory)
        data_directory.symlink_to(self.disk / "data")
        cluster.start_nodes([DISK_NODE])
        cluster.wait_until_healthy()

    def inject_faults(self, stop_event):
        faults = [(fault, role) for role in ("shard", "coordinator", "metadata") for fault in ("kill", "pause")]
        faults += [("kill", "gateway"), ("full", "storage")]
        self.random.shuffle(faults)
        faults = [("slow", DISK_NODE), ("kill", "shard"), *faults]
        for fault, target in itertools.cycle(faults):
            if stop_event.wait(self.random.uniform(4, 8)):
                return
            with self.apply_fault(fault, target):
                time.sleep(self.random.uniform(1, 5) if fault in ("kill", "pause") else 14)

    @contextlib.contextmanager
    def apply_fault(self, fault, target):
        interval = [time.time(), float("inf"), f"{fault} {target}"]
        self.intervals.append(interval)
        log_message("fault:", interval[2])
        actions = {"kill": self.kill_node, "pause": self.pause_node, "slow": self.slow_disk, "full": self.fill_disk}
        with actions[fault](target):
            yield
        interval[1] = time.time()

    def select_node(self, role):
        nodes = [node for node in self.cluster.get_status()["nodes"] if node["role"] == role]
        leaders = [node for node in nodes if node["leader"] and role != "shard"]
        return self.random.choice(leaders or nodes)["name"]

    @contextlib.contextmanager
    def kill_node(self, role):
        node = self.select_node(role)
        self.cluster.kill_nodes([node])
        yield
        self.cluster.start_nodes([node])

    @contextlib.contextmanager
    def pause_node(self, role):
        node = self.select_node(role)
        self.cluster.run_command("cluster", "pause", node, check=True)
        yield
        self.cluster.run_command("cluster", "resume", node, check=True)

    def limit_writes(self, writes_per_second):
        device = f"{os.major(self.disk.stat().st_dev)}:{os.minor(self.disk.stat().st_dev)}"
        if self.is_unified:
            (self.cgroup / "io.max").write_text(f"{device} wiops={writes_per_second or 'max'}")
        else:
            (self.cgroup / "blkio.throttle.write_iops_device").write_text(f"{device} {writes_per_second}")

    @contextlib.contextmanager
    def slow_disk(self, node):
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if (process / "cwd").readlink().is_relative_to(self.disk):
                    (self.cgroup / "cgroup.procs").write_text(process.name)
        self.limit_writes(20)
        try:
            yield
        finally:
            self.limit_writes(0)

    @contextlib.contextmanager
    def fill_disk(self, target):
        if target == "storage":
            used_bytes = max(shutil.disk_usage(self.storage).used, 4096)
            while subprocess.run(["mount", "-o", f"remount,size={used_bytes}", self.storage]).returncode:
                used_bytes = shutil.disk_usage(self.storage).used
            yield
            run_program("mount", "-o", f"remount,size={STORAGE_SIZE}", self.storage)
        else:
            with open(self.disk / "filler", "wb") as filler, contextlib.suppress(OSError):
                os.posix_fallocate(filler.fileno(), 0, 17 << 30)
            if (free_bytes := shutil.disk_usage(self.disk).free) > 16 << 20:
                raise RuntimeError(f"the full disk has {free_bytes} free bytes")
            yield
            (self.disk / "filler").unlink()

    def overlaps_fault(self, start_time, end_time, recovery_seconds=15):
        return any(start <= end_time and start_time <= end + recovery_seconds for start, end, _ in self.intervals)
