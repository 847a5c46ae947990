"""The random functions of pgbench 15 to 18, to recompute a run's parameters from its seed."""

import bisect
import functools
import math

import numpy as np
from numpy.typing import NDArray

MASK = (1 << 64) - 1
BLOCK_SIZE = 2048
STATE_SIZE = 16

Words = NDArray[np.uint64]


def mix_seed(seed: int, step: int) -> int:
    """Returns output number `step` of SplitMix64."""
    value = (seed + step * 0x9E3779B97F4A7C15) & MASK
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 & MASK
    value = (value ^ value >> 27) * 0x94D049BB133111EB & MASK
    return value ^ value >> 31


def rotate_left(words: Words, count: int) -> Words:
    return words << np.uint64(count) | words >> np.uint64(64 - count)


@functools.cache
def build_block_table() -> Words:
    """For each state with one nonzero byte, by its index and value: the first word of the next
    BLOCK_SIZE states, then both words of the state after them."""
    states = np.zeros((STATE_SIZE, 256, STATE_SIZE), np.uint8)
    for index in range(STATE_SIZE):
        states[index, :, index] = range(256)
    first, second = np.moveaxis(states.view(np.uint64), -1, 0)
    columns = []
    for _ in range(BLOCK_SIZE):
        columns.append(first)
        second = second ^ first
        first, second = rotate_left(first, 24) ^ second ^ second << 16, rotate_left(second, 37)
    return np.stack([*columns, first, second], axis=-1)


class Generator:
    """xoroshiro128**. An order takes about 200 draws, so they are computed in blocks.

    The state transition is linear: a block is the XOR of the blocks of the state's bytes.
    """

    def __init__(self, seed: int) -> None:
        self._state = np.array([mix_seed(seed, 1), mix_seed(seed, 2)], np.uint64)
        self._generate_block()

    def _generate_block(self) -> None:
        words = functools.reduce(np.bitwise_xor, [
            blocks[byte] for blocks, byte in zip(build_block_table(), self._state.tobytes())])
        self._state = words[BLOCK_SIZE:]
        self._block = rotate_left(words[:BLOCK_SIZE] * 5, 7) * 9
        self._index = 0
        # By minimum value, the block's even and its odd indexes at which `_skip_pairs` stops.
        self._stop_indexes: dict[int, list[list[int]]] = {}

    def _skip_pairs(self, minimum_bits: int) -> None:
        """Skips pairs of draws whose first is below `minimum_bits`, up to the end of the block."""
        if minimum_bits not in self._stop_indexes:
            indexes = [*(self._block >= minimum_bits).nonzero()[0].tolist(),
                       BLOCK_SIZE - 1, BLOCK_SIZE]
            self._stop_indexes[minimum_bits] = [
                [index for index in indexes if index % 2 == parity] for parity in (0, 1)]
        indexes = self._stop_indexes[minimum_bits][self._index % 2]
        self._index = indexes[bisect.bisect_left(indexes, self._index)]

    def draw_bits(self) -> int:
        if self._index == BLOCK_SIZE:
            self._generate_block()
        self._index += 1
        return self._block.item(self._index - 1)

    def draw_fraction(self) -> float:
        return (self.draw_bits() >> 12) * 2.0**-52

    def draw_uniform(self, minimum: int, maximum: int) -> int:
        shift = 64 - (maximum - minimum).bit_length()
        while (value := minimum + (self.draw_bits() >> shift)) > maximum:
            pass
        return value

    def draw_exponential(self, size: int, parameter: float) -> int:
        """Returns a value in [0, size)."""
        cut = math.exp(-parameter)
        return int(size * (-math.log(cut + (1 - cut) * (1 - self.draw_fraction())) / parameter))

    def draw_zipfian(self, size: int, parameter: float) -> int:
        """Returns a value in [1, size], by Devroye's rejection method."""
        exponent = parameter - 1
        base = 2**exponent
        # Most candidates exceed `size`; this bound rejects them without floating-point work.
        minimum_bits = int((size + 2)**-exponent * 2**64)
        while True:
            self._skip_pairs(minimum_bits)
            candidate_bits, test_bits = self.draw_bits(), self.draw_bits()
            if candidate_bits >= minimum_bits:
                value = math.floor(math.pow((candidate_bits >> 12) * 2.0**-52, -1 / exponent))
                ratio = math.pow(1 + 1 / value, exponent)
                fraction = (test_bits >> 12) * 2.0**-52
                if fraction * value * (ratio - 1) / (base - 1) <= ratio / base and value <= size:
                    return value


@functools.cache
def build_permutation(size: int, seed: int) -> NDArray[np.int64]:
    """Returns the permutation of [0, size) that `seed` selects. `size` is at least 2."""
    generator = Generator(seed)
    width = size.bit_length() - 1
    mask = (1 << width) - 1
    values = np.arange(size)
    for _ in range(6):
        # Scrambles the lowest values and then, mirrored, the highest.
        for _ in range(2):
            factor, key = generator.draw_bits() & mask | 1, generator.draw_bits() & mask
            mixed = (values * factor ^ key) & mask
            rotated = mixed << 1 & mask | mixed >> width - 1
            values = size - 1 - np.where(values <= mask, rotated, values)
        values = (values + generator.draw_uniform(0, size - 1)) % size
    return values


def permute_value(value: int, size: int, seed: int) -> int:
    return build_permutation(size, seed).item(value)
