"""Access to a node's files and sockets that bypasses the drivers."""

import socket


def open_socket(node):
    return socket.create_connection(("127.0.0.1", node.port), timeout=60)


def read_until_closed(client):
    with client.makefile("rb") as reader:
        return reader.read()


def flip_bit(path, offset=None):
    """Corrupts the byte at `offset`, by default the middle one, without truncating the file."""
    offset = path.stat().st_size // 2 if offset is None else offset
    with path.open("r+b") as file:
        original_byte = file.read(offset + 1)[offset]
        file.seek(offset)
        file.write(bytes([original_byte ^ 1]))
