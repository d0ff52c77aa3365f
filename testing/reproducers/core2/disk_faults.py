"""A cluster whose nodes have their own ext4 file systems on loop devices. Requires root."""

import contextlib
import subprocess
import sys

from common import Cluster, log_message


class LoopDiskCluster(Cluster):
    """Mounts one file system on the data directory of each node in mounted_nodes."""

    def __init__(self, mounted_nodes, disk_size="2G", **options):
        super().__init__(**options)
        self.mounted_nodes, self.disk_size = mounted_nodes, disk_size

    def run_command(self, *arguments, check=False):
        if arguments[:2] == ("cluster", "up") and not self.directory.exists():
            for node in self.mounted_nodes:
                image = self.work_directory / f"{node}.img"
                self.get_mount_point(node).mkdir(parents=True, exist_ok=True)
                subprocess.run(["mkfs.ext4", "-q", "-m", "0", image, self.disk_size], check=True, capture_output=True)
                if subprocess.call(["mount", "-o", "loop", image, self.get_mount_point(node)]):
                    sys.exit(77)  # The machine has no loop device.
                (self.get_mount_point(node) / "lost+found").rmdir()
        return super().run_command(*arguments, check=check)

    def get_mount_point(self, node):
        mount_point = self.directory / "data" / node
        if node not in self.mounted_nodes:
            raise ValueError(f"node {node} is not in mounted_nodes")
        return mount_point

    @contextlib.contextmanager
    def freeze_disk(self, node):
        """Blocks every write to the file system of node during the body."""
        if not self.get_mount_point(node).is_mount():
            raise RuntimeError(f"the data directory of {node} is no mount point")
        log_message("freeze the disk of", node)
        subprocess.run(["fsfreeze", "--freeze", self.get_mount_point(node)], check=True)
        try:
            yield
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", self.get_mount_point(node)], check=True)
            log_message("unfreeze the disk of", node)

    def stop_cluster(self):
        super().stop_cluster()
        for node in self.mounted_nodes:
            subprocess.run(["umount", "--lazy", self.get_mount_point(node)], check=False)
