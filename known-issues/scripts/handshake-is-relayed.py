"""A stranger listens at a dead node's peer port, accepts a dial, and gives the port up. When the node is back, he passes the dialler's handshake on to it."""
from placement import *
import struct


def crc32c(data):
    crc = 0xffffffff
    for byte in data:
        crc ^= byte
        for _ in range(8): crc = crc >> 1 ^ (0x82f63b78 if crc & 1 else 0)
    return crc ^ 0xffffffff


def frame(content): return struct.pack(">II", len(content), crc32c(content)) + content


def take(link):
    head = link.recv(8, socket.MSG_WAITALL)
    if len(head) < 8: raise OSError("closed")
    return link.recv(struct.unpack(">II", head)[0], socket.MSG_WAITALL)


def accept_one_dial():
    with socket.create_server(HOME) as squatter:
        squatter.settimeout(.2)
        dialler = squatter.accept()[0]
    dialler.settimeout(2)
    return dialler


def connect():
    try: return socket.create_connection(HOME, 2)
    except OSError: return None


def is_taken_for_a_peer(dialler, node):
    """The stranger has no secret. He passes four frames on, and then says a hello of his own, as node 66."""
    for source, sink in [(dialler, node), (node, dialler)] * 2: sink.sendall(frame(take(source)))
    hello = take(dialler)
    node.sendall(frame(hello[:5] + struct.pack(">I", 66) + hello[9:]))
    return take(node)[:1] == b"\1"


def attack():
    c.kill(1); c.spawn(1)
    began = now()
    while c.alive(1) or now() - began < 1:
        try:
            with accept_one_dial() as dialler:
                if node := until(connect, .5, .01):
                    with node: return is_taken_for_a_peer(dialler, node)
        except OSError:
            if ask(1, "NODE"): break
        if now() - began > 30: break
    return False


HOME = ("127.0.1.2", PORT + 500)
c = Nodes(3, 3)
need(insist(0, "SET", "k", 1) == "OK", "a write")
restarts = next((n for n in range(1, 9) if attack()), None)
finish(int(bool(restarts)), "a stranger without the secret was taken for a peer at restart %s of node 1" % restarts if restarts else "no stranger was taken for a peer in 8 restarts")
