"""Mounts that only this script and its processes see, and that end with them."""
import atexit, ctypes, os, subprocess, tempfile
from placement import need, sh

NEW_MOUNTS = 0x20000


def own_mounts():
    """Call it before the script has a second thread."""
    need(ctypes.CDLL(None).unshare(NEW_MOUNTS) == 0, "a mount namespace")
    sh("mount --make-rprivate /")


def tmpfs(folder, mebibytes):
    sh("mount -t tmpfs -o size=%dm,mode=700 none '%s'" % (mebibytes, folder))


def in_memory(mebibytes=3000):
    """Puts the clusters that are made from now on into a tmpfs, so that their writes stall no other test's syncs."""
    own_mounts()
    folder = os.environ["WORK"] = tempfile.mkdtemp(prefix="memory", dir=os.environ.get("WORK"))
    tmpfs(folder, mebibytes)
    atexit.register(lambda: subprocess.run(["umount", "-l", folder]).returncode or os.rmdir(folder))
