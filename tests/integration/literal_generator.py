"""Generates date and time literals, valid or not, from the tokens that their syntax has."""

import random

DATES = ["2026-03-31", "3/31/2026", "31.03.2026", "20260331", "260331", "2026.090", "31-Mar-2026",
         "Mar 31 2026", "31 March 26", "2026-Mar-31", "2026-31-Mar", "J2461131"]
TIMES = ["10:30", "10:30:15.5", "103015", "1030", "24:00", "12:00 am", "T10:30", "10:61", "3:04.5"]
OTHERS = ["+02", "-0530", "+16", "Z", "EST", "CEST", "dst", "Europe/Berlin", "BC", "AD", "PM",
          "Tue", "Tuesd", "Marc", "Sept", "at", "2026", "31", "3", "99", "0", "366"]
SEPARATORS = [" "] * 12 + [", ", "-", "/", ".", ""]


def generate_datetime_literal(generator: random.Random) -> str:
    tokens = [generator.choice(group) for group in (DATES, TIMES) if generator.random() < 0.8]
    for _ in range(generator.choice([0, 1, 1, 2, 3])):
        index = generator.choice([len(tokens), generator.randint(0, len(tokens))])
        tokens.insert(index, generator.choice(OTHERS))
    text = "".join(generator.choice(SEPARATORS) * (index > 0) + token
                   for index, token in enumerate(tokens))
    return f"{generator.choice(['date', 'time', 'timestamp', 'timestamptz'])} '{text}'"
