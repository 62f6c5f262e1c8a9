"""Changes what the C library does, for one node's process."""
from scenes import *


def preload(c, source):
    """Compiles a library, in which hang() waits while the file $TRIGGER exists. Returns a node's environment."""
    head = "#define _GNU_SOURCE\n" + "".join("#include <%s.h>\n" % h for h in "dlfcn errno stdio stdlib string unistd".split())
    head += 'static void hang(void) { while (access(getenv("TRIGGER"), F_OK) == 0) usleep(20000); }\n'
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", c.root + "/fault.so", "-xc", "-", "-ldl"], input=head + source, text=True, check=True)
    return {"LD_PRELOAD": c.root + "/fault.so", "TRIGGER": c.root + "/trigger"}


def restart_with(c, env, *nodes):
    os.environ.update(env)
    try: restart(c, *nodes)
    finally:
        for name in env: del os.environ[name]
