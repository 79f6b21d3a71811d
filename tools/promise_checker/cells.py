"""File contents that identify their write, so that a reader can verify every byte by itself."""

import hashlib

from .history import TORN, ZEROS

TOKEN_SIZE = 16

# A prime, so that a block that is displaced by a power of two does not match.
PATTERN_PERIOD = 4093


def encode_cell(target: str, token: str, cell_size: int) -> bytes:
    """Returns `token`, padded to `cell_size` with bytes that depend on it and on `target`."""
    pattern = hashlib.shake_128(f"{target} {token}".encode()).digest(min(cell_size, PATTERN_PERIOD))
    repeat_count, remainder = divmod(cell_size - TOKEN_SIZE, len(pattern))
    header = token.encode().ljust(TOKEN_SIZE)
    return b"".join([header, *[pattern] * repeat_count, pattern[:remainder]])


def decode_cell(target: str, data: bytes, cell_size: int) -> str:
    """Returns the token that `data` encodes, or else ZEROS or TORN."""
    token = data[:TOKEN_SIZE].decode(errors="replace").rstrip()
    if data == encode_cell(target, token, cell_size):
        return token
    return ZEROS if data == bytes(cell_size) else TORN


def decode_cells(target: str, data: bytes, cell_size: int) -> dict[str, str]:
    """Returns the value of each cell of `data`, by its index."""
    return {str(index): decode_cell(target, data[offset:offset + cell_size], cell_size)
            for index, offset in enumerate(range(0, len(data), cell_size))}
