"""The random functions of pgbench 15 to 18, to recompute a run's parameters from its seed."""

import functools
import math

MASK = (1 << 64) - 1


def mix_seed(seed: int, step: int) -> int:
    """Returns output number `step` of SplitMix64."""
    value = (seed + step * 0x9E3779B97F4A7C15) & MASK
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 & MASK
    value = (value ^ value >> 27) * 0x94D049BB133111EB & MASK
    return value ^ value >> 31


class Generator:
    """xoroshiro128**."""

    def __init__(self, seed: int) -> None:
        self._state = mix_seed(seed, 1), mix_seed(seed, 2)

    def draw_bits(self) -> int:
        first, second = self._state
        second ^= first
        self._state = (((first << 24 | first >> 40) ^ second ^ second << 16) & MASK,
                       (second << 37 | second >> 27) & MASK)
        product = first * 5 & MASK
        return (product << 7 | product >> 57) * 9 & MASK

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
        draw_bits = self.draw_bits
        while True:
            candidate_bits, test_bits = draw_bits(), draw_bits()
            if candidate_bits >= minimum_bits:
                value = math.floor(math.pow((candidate_bits >> 12) * 2.0**-52, -1 / exponent))
                ratio = math.pow(1 + 1 / value, exponent)
                fraction = (test_bits >> 12) * 2.0**-52
                if fraction * value * (ratio - 1) / (base - 1) <= ratio / base and value <= size:
                    return value


@functools.cache
def generate_round_keys(size: int, seed: int) -> list[tuple[int, ...]]:
    generator = Generator(seed)
    mask = (1 << size.bit_length() - 1) - 1
    return [(generator.draw_bits() & mask | 1, generator.draw_bits() & mask,
             generator.draw_bits() & mask | 1, generator.draw_bits() & mask,
             generator.draw_uniform(0, size - 1)) for _ in range(6)]


def permute_value(value: int, size: int, seed: int) -> int:
    """Applies the permutation of [0, size) that `seed` selects. `size` is at least 2."""
    width = size.bit_length() - 1
    mask = (1 << width) - 1
    for low_factor, low_key, high_factor, high_key, offset in generate_round_keys(size, seed):
        if value <= mask:
            value = (value * low_factor ^ low_key) & mask
            value = value << 1 & mask | value >> width - 1
        if (mirrored := size - 1 - value) <= mask:
            mirrored = (mirrored * high_factor ^ high_key) & mask
            value = size - 1 - (mirrored << 1 & mask | mirrored >> width - 1)
        value = (value + offset) % size
    return value
