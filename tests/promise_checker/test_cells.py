import pytest

from tools.promise_checker.cells import decode_cell, decode_cells, encode_cell
from tools.promise_checker.history import TORN, ZEROS

CELL_SIZE = 20_000
CELL = encode_cell("file", "3.14", CELL_SIZE)


@pytest.mark.parametrize("cell_size", [37, 4093, 4109, 1 << 20])
def test_cells_round_trip(cell_size):
    data = encode_cell("file", "3.14", cell_size) + bytes(cell_size)
    assert decode_cells("file", data, cell_size) == {"0": "3.14", "1": ZEROS}


@pytest.mark.parametrize("data", [
    pytest.param(CELL[:-1], id="short"),
    pytest.param(bytes(CELL_SIZE - 1), id="short-hole"),
    pytest.param(CELL[:-1] + bytes([CELL[-1] ^ 1]), id="flipped-bit"),
    pytest.param(b"\xff" + CELL[1:], id="invalid-token"),
    pytest.param(CELL[:4096] + CELL[8192:12288] + CELL[8192:], id="displaced-page"),
    pytest.param(CELL[:16384] + encode_cell("file", "3.15", CELL_SIZE)[16384:], id="two-writes"),
    pytest.param(encode_cell("other", "3.14", CELL_SIZE), id="other-file"),
])
def test_damaged_cell_is_torn(data):
    assert decode_cell("file", data, CELL_SIZE) == TORN
